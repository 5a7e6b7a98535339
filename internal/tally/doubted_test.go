package tally

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// doubting adds doubted records to some totals.
func (l *Layout) doubting(totals Totals, records ...mesh.Record) Totals {
	candidate := l.claim(totals)
	for _, r := range records {
		totals.Doubted = append(totals.Doubted, l.Entry(r, time.Time{}))
	}
	for class, gap := range candidate.ShiftOfAny(totals.Doubted) {
		totals.Bound[class] += gap
	}
	return totals
}

func TestFiguresHoldWhicheverDoubtedRecordsCount(t *testing.T) {
	rng, l, a := rand.New(rand.NewPCG(6, 6)), layoutFor(t, richQuestions), &audit{T: t, kinds: map[string]int{}}
	const trials = 90
	for trial := range trials {
		usual := distributions[trial%len(distributions)]
		other := distributions[(trial+rng.IntN(4)/3*rng.IntN(len(distributions)))%len(distributions)]
		sure, doubted := drawRich(rng, 1+rng.IntN([]int{60, 600, 4000, 4000}[trial%4]), usual.draw), drawRich(rng, 1+rng.IntN(3), other.draw)
		p := newPool(l, rng, 1+rng.IntN(8), len(sure), func(i int) mesh.Record { return sure[i] })
		p.mix(t, 10+rng.IntN(30))
		a.trial = fmt.Sprintf("trial %d, %s among %s", trial, other.name, usual.name)
		totals := l.doubting(p.seal(t), doubted...)
		figures := l.Figures(totals)
		for subset := range 1 << len(doubted) {
			truth := slices.Clone(sure)
			for i, r := range doubted {
				if subset>>i&1 != 0 {
					truth = append(truth, r)
				}
			}
			a.figures(figures, truth)
			a.extras(figures, truth)
			a.ranks(l.Ranks(totals, sure[0], time.Time{}), truth)
		}
		if l.Count(totals) != figures.Count {
			t.Fatal("Count disagrees with Figures")
		}
	}
	for _, kind := range []string{"count", "fraction", "x mean", "x variance", "x sum", "correlation", "feature"} {
		if n := a.kinds[kind]; n < trials/2 {
			t.Errorf("%s was served only %d times", kind, n)
		}
	}
}

func TestNoSubsetShiftsMoreThanShiftOfAny(t *testing.T) {
	rng, l := rand.New(rand.NewPCG(7, 7)), layoutFor(t, richQuestions)
	for _, usual := range distributions {
		sure := drawRich(rng, 600, usual.draw)
		totals := l.doubting(Totals{Candidate: l.vectorOf(sure...).Candidate(1)}, drawRich(rng, 9, usual.draw)...)
		c := l.claim(totals)
		for subset := range 1 << len(totals.Doubted) {
			v := l.NewVector()
			for i, entry := range totals.Doubted {
				if subset>>i&1 != 0 {
					v.AddEntry(entry)
				}
			}
			for class, gap := range c.Shift(v) {
				if !(gap <= totals.Bound[class]*(1+1e-9)) {
					t.Fatalf("%s: subset %b shifts class %d by %v, over %v", usual.name, subset, class, gap, totals.Bound[class])
				}
			}
		}
	}
}

func TestDoubtsOnBothSidesOfAMeanDoNotAddUp(t *testing.T) {
	l := layoutFor(t, testQuestions)
	pair := []mesh.Record{record(1, "a"), record(99, "a")}
	totals := Totals{Candidate: l.vectorOf(slices.Repeat(pair, 2000)...).Candidate(1)}
	if mean := l.Figures(l.doubting(totals, slices.Repeat(pair, 30)...)).Fields["x"].Mean; !mean.Served {
		t.Error("60 doubts, which can move the mean of 4,000 by 0.74%, cost it")
	}
}

func TestADoubtedRecordWidensOnlyItsOwnCounts(t *testing.T) {
	l := layoutFor(t, testQuestions)
	sure := slices.Concat(repeat(5, record(1, "a")), repeat(200, record(2, "b")))
	f := l.Figures(l.doubting(l.totalsOf(0.25, sure...), record(2, "b")))
	if a, b := f.Fields["group"].Counts["a"], f.Fields["group"].Counts["b"]; !f.Complete() || a.Low != 5 || a.High != 5 || b.Low != 200 || b.High != 201 {
		t.Errorf("the groups have %+v and %+v; complete: %v", a, b, f.Complete())
	}
}
