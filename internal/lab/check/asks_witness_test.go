package check

import (
	"slices"
	"testing"

	"tidepool.example/tidepool"
)

func TestAWitnessYieldsOnlyToTheStandingCountAndByOneRouter(t *testing.T) {
	exact := func(n float64) tidepool.Number { return tidepool.Number{Value: n, Low: n, High: n, Served: true} }
	running := func(firmware string, routers int) []Router {
		return slices.Repeat([]Router{{Heard: true, Texts: map[string]string{"firmware": firmware}}}, routers)
	}
	held, others := slices.Concat(running("v1", 4), running("v2", 3)), running("v1", 2)
	for _, c := range []struct {
		count, v1, v2 float64
		right         bool
	}{
		{7, 4, 3, true}, {8, 5, 3, true}, {6, 4, 2, true},
		{7, 5, 3, false}, {7, 4, 2, false}, {8, 4, 3, false}, {6, 4, 3, false}, {8, 4, 4, false}, {9, 6, 3, false},
	} {
		a := &tidepool.AskAnswer{Count: exact(c.count), Missed: exact(0), Rows: []tidepool.AskRow{
			{By: map[string]*string{"firmware": new("v1")}, Count: exact(c.v1)},
			{By: map[string]*string{"firmware": new("v2")}, Count: exact(c.v2)},
		}}
		if why := Questions["strings"].GradeWitnessed(a, held, others); (why == "") != c.right {
			t.Errorf("%+v: %q", c, why)
		}
	}
}
