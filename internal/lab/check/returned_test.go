package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestWhoWasCutOffWithARouterThatIsBack(t *testing.T) {
	const joiner = 30
	off := func(from, to float64, nodes ...int) scenario.Cut {
		c := scenario.Cut{Span: span{From: at(from), To: at(to)}, Side: make([]int32, joiner+1)}
		for _, node := range nodes {
			c.Side[node] = 1
		}
		return c
	}
	for name, c := range map[string]struct {
		cuts  []scenario.Cut
		lost  []int
		wrong int
	}{
		"others share two short cuts":   {[]scenario.Cut{off(2.2, 2.6, 0), off(2.7, 2.77, 0, 1), off(2.8, 2.87, 0, 2)}, []int{0}, 0},
		"one of those is left out too":  {[]scenario.Cut{off(2.2, 2.6, 0), off(2.7, 2.77, 0, 1), off(2.8, 2.87, 0, 2)}, []int{0, 1}, 1},
		"another shares a long cut":     {[]scenario.Cut{off(2.2, 2.6, 0), off(2.65, 2.95, 0, 1)}, []int{0, 1}, 1},
		"a stranger starts behind it":   {[]scenario.Cut{off(1.2, 2.8, 0, joiner), off(1.9, 2.8, joiner)}, []int{0, joiner}, 0},
		"they are parted only later":    {[]scenario.Cut{off(1.2, 2.8, 0, joiner), off(2.1, 2.8, joiner)}, []int{0, joiner}, 1},
		"a joiner in reach starts then": {[]scenario.Cut{off(1.2, 2.8, 0, joiner)}, []int{0, joiner}, 1},
	} {
		f := newFixture(joiner)
		f.join(1.9)
		f.Cuts = c.cuts
		a := answerOf(3, Whole, f.without(c.lost...))
		a.CoversThisRouter = new(false)
		if r := f.grade(0, a); r.Wrong != c.wrong || r.Wrong > 0 && r.firstKind() != KindOtherSide {
			t.Errorf("%s: %d wrong, want %d: %v", name, r.Wrong, c.wrong, r.Findings)
		}
	}

	// The router that is back may be the later of the two to start.
	f := newFixture(joiner)
	f.join(1.9)
	f.Cuts = []scenario.Cut{off(1.2, 2.8, 0, joiner), off(1.9, 2.8, 0)}
	a := answerOf(3, Whole, f.without(0, joiner))
	a.CoversThisRouter = new(false)
	if r := f.grade(joiner, a); r.Wrong != 0 {
		t.Errorf("it starts beside a stranger: %v", r.Findings)
	}
}
