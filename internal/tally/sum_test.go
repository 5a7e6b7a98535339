package tally

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func (l *Layout) sumOf(records ...mesh.Record) *Sum {
	s := l.NewSum()
	for _, r := range records {
		s.Add(l.Entry(r, time.Time{}))
	}
	return s
}

func overTheWire(t testing.TB, s *Sum) *Sum {
	t.Helper()
	sent := s.Append(nil)
	parsed, err := s.layout.ParseSum(sent)
	if err != nil || !bytes.Equal(parsed.Append(nil), sent) {
		t.Fatalf("a sum of %d changes on the wire: %v", s.Count(), err)
	}
	return parsed
}

// swapped sums records as keepers do, in a random tree. It checks that both ends of each swap agree.
func (l *Layout) swapped(t testing.TB, rng *rand.Rand, records []mesh.Record) *Sum {
	t.Helper()
	if len(records) <= 1<<rng.IntN(7) {
		return l.sumOf(records...)
	}
	cut := rng.IntN(len(records) + 1)
	low, high := l.swapped(t, rng, records[:cut]), l.swapped(t, rng, records[cut:])
	since, err := l.ParseSince(low, high.AppendSince(nil, low))
	if err != nil || !bytes.Equal(since.Append(nil), high.Append(nil)) {
		t.Fatalf("a sum changes when it is sent as a difference: %v", err)
	}
	fromLow, fromHigh := overTheWire(t, low), overTheWire(t, high)
	low.Merge(fromHigh)
	high.Merge(fromLow)
	if !bytes.Equal(low.Append(nil), high.Append(nil)) {
		t.Fatal("two keepers that swapped have different sums")
	}
	return low
}

// served returns the totals as a router has them, by way of a change from others.
func (l *Layout) served(t testing.TB, before Totals, sure, doubted *Sum) Totals {
	t.Helper()
	totals := l.Round(sure, doubted)
	if !l.Round(overTheWire(t, sure), overTheWire(t, doubted)).Equal(totals) {
		t.Fatal("sums round otherwise after the wire")
	}
	whole, err := l.ParseTotals(totals.Exact())
	changed, changeErr := l.ApplyChange(before, l.AppendChange(nil, before, totals))
	if err != nil || changeErr != nil || !whole.Equal(totals) || !changed.Equal(totals) {
		t.Fatalf("totals change on the wire: %v, %v", err, changeErr)
	}
	return changed
}

func TestRoundedFiguresHoldWhicheverDoubtedRecordsCount(t *testing.T) {
	rng, a := rand.New(rand.NewPCG(8, 8)), &audit{T: t, kinds: map[string]int{}}
	signed := layoutFor(t, richQuestions)
	var totals Totals
	for trial := range *trials / 2 {
		l, usual := signed, distributions[trial%len(distributions)]
		other := distributions[(trial+rng.IntN(4)/3*rng.IntN(len(distributions)))%len(distributions)]
		sure, doubted := drawRich(rng, 1+rng.IntN([]int{6, 60, 600, 3000}[trial%4]), usual.draw), drawRich(rng, rng.IntN(3), other.draw)
		a.trial = fmt.Sprintf("trial %d, %s among %s", trial, other.name, usual.name)
		totals = l.served(t, totals, l.swapped(t, rng, sure), l.swapped(t, rng, doubted))
		figures, refused := l.Figures(totals), a.refused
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
		underflows := usual.name == "underflow" || usual.name == "subnormal" // which costs the correlation
		if len(doubted) == 0 && a.refused > refused && !underflows {
			t.Errorf("%s: %d figures are refused without a doubt", a.trial, a.refused-refused)
		}
	}
}
