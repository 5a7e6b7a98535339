package tally

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

var (
	agingQuestions = strings.NewReplacer("plausible_max", "max_age = '1h'\nplausible_max", "open = true", "open = true\nmax_age = '1h'").Replace(richQuestions)
	afterAReboot   = mesh.Moment{Time: time.Unix(86400, 0), WentBack: true}
	beforeIt       = mesh.Moment{Time: time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)}
)

// unsureEntry is that of a router whose mesh has lost the date.
func (l *Layout) unsureEntry(r mesh.Record) Entry {
	return l.Entry(r.Stored(beforeIt, mesh.Process{}).Resumed(mesh.Process{}).Dated(afterAReboot), afterAReboot.Time)
}

func TestFiguresHoldWhicheverUnsureValuesCount(t *testing.T) {
	rng, l, a := rand.New(rand.NewPCG(5, 5)), layoutFor(t, agingQuestions), &audit{T: t, kinds: map[string]int{}}
	const trials = 90
	for trial := range trials {
		usual := distributions[trial%len(distributions)]
		other := distributions[(trial+rng.IntN(4)/3*rng.IntN(len(distributions)))%len(distributions)]
		sure, unsure := drawRich(rng, 1+rng.IntN(2000>>rng.IntN(4)), usual.draw), drawRich(rng, 1+rng.IntN(6), other.draw)
		p := newPool(l, rng, 1+rng.IntN(8), len(sure), func(i int) mesh.Record { return sure[i] })
		for _, r := range unsure {
			p.vectors[rng.IntN(len(p.vectors))].AddEntry(l.unsureEntry(r))
		}
		p.mix(t, rng.IntN(40))
		a.trial = fmt.Sprintf("trial %d, %s among %s", trial, other.name, usual.name)
		figures, middle := l.Figures(p.seal(t)), valuesIn(sure, "")[0]
		for _, expired := range []func(x float64) bool{
			func(float64) bool { return false }, func(float64) bool { return true },
			func(x float64) bool { return x < middle }, func(x float64) bool { return x > middle },
		} {
			truth := slices.Clone(sure)
			for _, r := range unsure {
				if x, _ := r.Get("x"); expired(numberIn(x)) {
					r = r.Without("x").Without("firmware")
				}
				truth = append(truth, r)
			}
			a.figures(figures, truth)
			a.extras(figures, truth)
		}
	}
	for _, kind := range []string{"x count", "x mean", "x variance", "x sum", "correlation", "firmware's share"} {
		if n := a.kinds[kind]; n < trials {
			t.Errorf("%s was served in only %d of %d checks", kind, n, 4*trials)
		}
	}
}

func TestAnUnsureValueCostsOnlyItsOwnFigures(t *testing.T) {
	l := layoutFor(t, agingQuestions)
	v := l.vectorOf(record(10, "a"), record(20, "a"), record(30, "b"))
	v.AddEntry(l.unsureEntry(record(500, "b")))
	f := l.Figures(Totals{Candidate: v.Candidate(1), Bound: Gap{0.25, 0.25, 0.25, 0.25}})
	x := f.Fields["x"]
	if x.Count.Served || x.Mean.Served || x.By["group"]["b"].Mean.Served {
		t.Errorf("the field is served as %+v", x)
	}
	if f.Count.Value != 4 || f.Fields["group"].Fractions["b"].Value != 0.5 || x.By["group"]["a"].Mean.Value != 15 {
		t.Errorf("the other figures are %+v", f)
	}
}
