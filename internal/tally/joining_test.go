package tally

import (
	"math"
	"testing"
)

func TestWhereverTheCountIsServedTheJoiningAreRightToOnePercentOfIt(t *testing.T) {
	l := layoutFor(t, testQuestions)
	withJoiners := func(count, joining int) *Vector {
		v := l.NewVector()
		for range count {
			v.AddVector(l.vectorOf(record(1, "a")))
		}
		for range joining {
			v.AddEntry(JoiningEntry())
		}
		return v
	}
	for _, count := range []int{1, 19, 20, 99, 100, 1000, 4321} {
		const claimed = 70
		totals := Totals{Candidate: withJoiners(count, claimed).Candidate(1)}
		candidate, err := l.ParseCandidate(totals.Candidate)
		if err != nil || candidate.Count() != float64(count) || candidate.Joining() != claimed {
			t.Fatalf("%d routers and %d joiners come back as %+v: %v", count, claimed, candidate, err)
		}
		for truth := range 2 * claimed {
			totals.Bound = candidate.Residual(withJoiners(count, truth), 1)
			if near := math.Abs(float64(truth-claimed)) <= float64(count)/100; l.Count(totals).Served != near {
				t.Errorf("among %d routers, with %d joining for %d: the count is %+v", count, truth, claimed, l.Count(totals))
			}
		}
	}
}
