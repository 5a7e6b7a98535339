package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func TestMeansInAnEarlierUnitHaveAColumnOfTheirOwn(t *testing.T) {
	point := func(x float64, unit string) tidepool.Point {
		return tidepool.Point{Means: []tidepool.Mean{{Field: "loss", Mean: tidepool.Number{Value: x, Low: x, High: x, Served: true}, Unit: unit}}}
	}
	var out strings.Builder
	points := []tidepool.Point{point(50, "%"), point(0.5, "fraction")}
	if err := printHistoryCSV(&out, tidepool.Trend{Points: points}, historyColumns(points, "", &mesh.Questions{})); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{",mean loss,", ",mean loss [%],", ",,,,,,,50,50,50", ",0.5,0.5,0.5,,,"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in\n%s", want, &out)
		}
	}
}

func TestAPrintedHistoryHasUnitsAndKeepsPointsWithoutOneApart(t *testing.T) {
	point := func(x float64, unit string) tidepool.Point {
		return tidepool.Point{End: noon, Scope: "whole", Means: []tidepool.Mean{{Field: "loss", Mean: number(x, x, x), Unit: unit}}}
	}
	trend := tidepool.Trend{StepSeconds: 60, Points: []tidepool.Point{point(1, ""), point(0.02, "fraction")}}
	want := `end (UTC) scope routers mean loss mean loss [no unit]
2027-01-05 12:00:00 whole - - 1 ± 0
2027-01-05 12:00:00 whole - 2 ± 0 % -`
	if got := printed(t, func(w *strings.Builder) error { return printHistory(w, trend, columnsOf(trend, ""), tidepool.Losses{}) }); got != want {
		t.Errorf("got\n%s", got)
	}
}

func TestStatsPrintsEveryFigureOfAFractionInPercent(t *testing.T) {
	questions, err := mesh.ParseQuestions([]byte("[fields.loss]\ntype = 'number'\nmin = 0\nmax = 1\ntrim = 10\n"))
	if err != nil {
		t.Fatal(err)
	}
	x, span := number(0.02, 0.02, 0.02), tidepool.Span{Value: 0.02, Low: 0.02, High: 0.02, HasValue: true, Served: true}
	group := tidepool.FieldFigures{Mean: &x, TrimmedMean: &x, Median: &span, Percentiles: map[string]tidepool.Span{"95": span}}
	all := group
	all.Variance, all.Sum, all.PlausibleMean, all.Implausible = new(number(0.25, 0.25, 0.25)), &x, &x, new(number(1, 1, 1))
	all.Histogram = &tidepool.Histogram{Edges: []float64{0.02}, Counts: make([]tidepool.Number, 2)}
	all.By = map[string]map[string]tidepool.FieldFigures{"region": {"north": group}}
	r := report{all: true, questions: questions, answer: &tidepool.Answer{}}
	r.answer.Fields = map[string]tidepool.FieldFigures{"loss": all}
	r.answer.Regressions = map[string]tidepool.Regression{"m": {Target: "loss"}}
	got := printed(t, func(w *strings.Builder) error { return r.print(w) })
	for _, want := range []string{"mean 2 ± 0 %", "variance 2500 ± 0 %²", "under 2%", "p95 2 ± 0%", "model of loss (from 0 to 1)"} {
		if !strings.Contains(got, want) || strings.Contains(got, "0.02") {
			t.Fatalf("want %q and no fraction in\n%s", want, got)
		}
	}
}

// revisedNode has an answer under other units than those in force.
type revisedNode struct{}

func (revisedNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const twenty, fiftieth = `{"status":"ok","value":20,"low":20,"high":20}`, `{"status":"ok","value":0.02,"low":0.02,"high":0.02}`
	if r.URL.Path == "/v1/questions" {
		fmt.Fprint(w, `{"revision":1,"text":"[fields.up]\ntype='number'\nunit='kbit/s'\n[fields.loss]\ntype='number'\nunit='%'\n"}`)
		return
	}
	fmt.Fprint(w, `{"id":"abc","state":"ended","answer":{"status":"ok","revision":0,"min_group":7,"columns":[
		{"name":"mean(up)","kind":"mean","field":"up","unit":"Mbit/s"},{"name":"mean(loss)","kind":"mean","field":"loss","unit":"fraction"},
		{"name":"variance(loss)","kind":"variance","field":"loss","unit":"fraction"},{"name":"max(up)","kind":"max","field":"up"}],
		"rows":[{"figures":{"mean(up)":`+twenty+`,"mean(loss)":`+fiftieth+`,"variance(loss)":`+fiftieth+`,"max(up)":{"status":"min_group"}}}]}}`)
}

func TestAOneOffAnswerIsPrintedInItsOwnUnits(t *testing.T) {
	node := httptest.NewServer(revisedNode{})
	defer node.Close()
	out, code := runCommand(t, "ask", "--show", "abc", "--http", node.URL)
	if got := strings.Join(strings.Fields(out), " "); code != ExitOK || !strings.Contains(got, "20 ± 0 Mbit/s 2 ± 0 % 200 ± 0 %² (too few) (too few): under 7 ") {
		t.Errorf("exit %d\n%s", code, out)
	}
}

// columnsOf is for a mesh that no longer has the fields.
func columnsOf(trend tidepool.Trend, group string) []historyColumn {
	return historyColumns(trend.Points, group, &mesh.Questions{})
}

func TestAHistoryNamesAFormerUnitEvenIfNoPointHasTheNewOne(t *testing.T) {
	inForce, err := mesh.ParseQuestions([]byte("[fields.up]\ntype = 'number'\nunit = 'kbit/s'\n[fields.new]\ntype = 'number'\n"))
	if err != nil {
		t.Fatal(err)
	}
	trend := tidepool.Trend{Points: []tidepool.Point{{Means: []tidepool.Mean{{Field: "up", Mean: number(20, 20, 20), Unit: "Mbit/s"}}}}}
	got := printed(t, func(w *strings.Builder) error {
		return printHistoryCSV(w, trend, historyColumns(trend.Points, "", inForce))
	})
	if !strings.Contains(got, ",mean up (high),mean up [Mbit/s],") || !strings.HasSuffix(got, ",,,,,,,20,20,20") || strings.Contains(got, "new") {
		t.Errorf("got\n%s", got)
	}
}
