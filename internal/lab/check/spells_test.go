package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// firstWord follows word forward from one place at the first of some moments.
func (e *epoch) firstWord(places []place, from, to int, moments []time.Duration) time.Duration {
	knows := map[int]bool{from: true}
	for _, at := range moments[:len(moments)-1] {
		where, told := e.whereaboutsAt(at+1, places), map[whereabouts]bool{}
		for i := range knows {
			told[where[i]] = true
		}
		for i := range places {
			if told[where[i]] {
				knows[i] = true
			}
		}
		if knows[to] {
			return at
		}
	}
	return moments[len(moments)-1]
}

func TestWordFollowedBackwardArrivesAsItDoesForward(t *testing.T) {
	const nodes = 5
	rng, relayed := rand.New(rand.NewPCG(1, 1)), 0
	draw := func() span {
		from := 2 + rng.Float64()
		return span{From: at(from), To: at(from + rng.Float64()/2)}
	}
	for range 300 {
		f, places := newFixture(nodes), make([]place, nodes)
		for node := range places {
			places[node] = place{node, absence{drops: []span{draw()}[:rng.IntN(2)], dark: []span{draw()}[:rng.IntN(2)]}}
			cut := scenario.Cut{Span: draw()}
			for range nodes {
				cut.Side = append(cut.Side, rng.Int32N(2))
			}
			f.Cuts = append(f.Cuts, cut)
		}
		e := newJudge(f.History, nil, nil).newEpoch(f.window(6))
		moments := e.changesIn(e.span, places)
		direct := e.firstWords(places[:2], moments)
		for i, got := range e.firstWords(places, moments) {
			if want := min(e.firstWord(places, 0, 1, moments[i:]), e.firstWord(places, 1, 0, moments[i:])); got != want {
				t.Fatalf("word that sets out at %v arrives at %v, want %v", moments[i], got, want)
			}
			if got < direct[i] {
				relayed++
			}
		}
	}
	if relayed < 100 {
		t.Errorf("word went by way of a third place only %d times", relayed)
	}
}

// The epoch runs from 2 to 3. Each cut lasts 0.12, and the next begins before it ends.
func TestAChainOfShortCutsCountsWhereverMostOfItLies(t *testing.T) {
	for _, c := range []struct {
		from float64
		cuts int
		want Kind
	}{{1.52, 5, KindCoverage}, {1.62, 4, ""}, {2.96, 5, KindCoverage}, {2.96, 4, ""}} {
		f := newFixture(5)
		for i := range c.cuts {
			from := c.from + 0.1*float64(i)
			f.Cuts = append(f.Cuts, scenario.Cut{Span: span{From: at(from), To: at(from + 0.12)}, Side: []int32{0, 0, 0, 0, 1}})
		}
		if got := f.grade(0, answerOf(3, Whole, f.records)).firstKind(); got != c.want {
			t.Errorf("a router is counted across %d cuts from %v: the checker finds %q, want %q", c.cuts, c.from, got, c.want)
		}
	}
}
