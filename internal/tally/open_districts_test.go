package tally

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestOpenEachOfFourHundredDistrictsHasItsMedian(t *testing.T) {
	l := layoutFor(t, sketchQuestions(allSketched, 400))
	p, _ := districtPool(t, l, 8000)
	var failure error
	for name, group := range l.Figures(p.seal(t)).Fields["x"].By["group"] {
		if !group.Median.Served {
			failure = fmt.Errorf("%s has none: %q", name, group.Omitted)
		}
	}
	testenv.KnownBug(t, 2314, failure)
}
