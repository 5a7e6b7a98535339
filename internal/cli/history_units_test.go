package cli

import (
	"strings"
	"testing"

	"tidepool.example/tidepool"
)

func TestMeansInAnEarlierUnitHaveAColumnOfTheirOwn(t *testing.T) {
	point := func(x float64, unit string) tidepool.Point {
		return tidepool.Point{Means: []tidepool.Mean{{Field: "loss", Mean: tidepool.Number{Value: x, Low: x, High: x, Served: true}, Unit: unit}}}
	}
	var out strings.Builder
	if err := printHistoryCSV(&out, tidepool.Trend{Points: []tidepool.Point{point(50, "%"), point(0.5, "fraction")}}, ""); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{",mean loss,", ",mean loss [%],", ",,,,,,,50,50,50", ",0.5,0.5,0.5,,,"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in\n%s", want, &out)
		}
	}
}
