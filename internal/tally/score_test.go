package tally

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func TestAScoreLeavesOutEachRoutersOwnCounts(t *testing.T) {
	l := layoutFor(t, testQuestions+"score = true\n")
	for name, c := range map[string]struct {
		records            []mesh.Record
		accuracy, baseline float64
	}{
		"bins that tell":        {slices.Concat(repeat(5, record(5, "a")), repeat(3, record(50, "b"))), 1, 0.625},
		"one bin for all":       {slices.Concat(repeat(6, record(5, "a")), repeat(2, record(5, "b"))), 0.75, 0.75},
		"each alone in its bin": {[]mesh.Record{record(-5, "a"), record(5, "a"), record(50, "b"), record(500, "b")}, 0, 0.5},
	} {
		earlier, v := l.totalsOf(0.5, c.records...), l.NewVector()
		if s := l.Figures(earlier).Models["m"].Score; s.Tested.High != 0 || s.Served() {
			t.Errorf("%s: the first answer has the score %+v", name, s)
		}
		for _, r := range append(slices.Clone(c.records), record(5, "a").Without("group")) {
			e := l.Entry(r, time.Time{})
			v.AddEntry(l.Scored(e, earlier, e))
		}
		s := l.Figures(Totals{Candidate: v.Candidate(1)}).Models["m"].Score
		if int(s.Tested.Value) != len(c.records) || s.Accuracy.Value != c.accuracy || s.Baseline.Value != c.baseline || s.Better != (c.accuracy > c.baseline) {
			t.Errorf("%s: the score is %+v", name, s)
		}
	}
}

func TestTheBaselineIsOfTheRoutersTested(t *testing.T) {
	l := layoutFor(t, testQuestions+"score = true\n")
	for _, c := range []struct {
		untested int
		served   bool
	}{{0, true}, {1, true}, {2, true}, {10, false}, {40, false}} {
		records := slices.Concat(repeat(60, record(5, "a")), repeat(40, record(5, "b")))
		earlier, v, tested := l.totalsOf(0, records...), l.NewVector(), len(records)-c.untested
		for i, r := range records {
			e := l.Entry(r, time.Time{})
			if i < tested {
				e = l.Scored(e, earlier, e)
			}
			v.AddEntry(e)
		}
		s, truth := l.Figures(Totals{Candidate: v.Candidate(1)}).Models["m"].Score, 60/float64(tested)
		if s.Better || s.Accuracy.Value != truth || s.Baseline.Served != c.served || c.served && (truth < s.Baseline.Low || truth > s.Baseline.High) {
			t.Errorf("with %d untested, a model that always guesses the largest class has the score %+v", c.untested, s)
		}
	}
}
