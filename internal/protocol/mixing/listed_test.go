package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// neverHandsIn is a mesh whose smallest region has about 70 routers, and one router that can only raise a doubt.
func neverHandsIn(seed uint64, excess float64) history {
	h := hardCase{faults: []fault{start.drop(client, anyone, only(wire.KindHandIn), epoch)}}.on(seed)
	h.Routers, h.Turn, h.Excess = 320, 10, excess
	return h
}

func TestOneDoubtCostsNoAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range *seedsPerCase {
		h := neverHandsIn(seed, 1)
		if o := mustBeRight(t, h); o.complete < h.Routers-1 {
			t.Errorf("seed %d: %d of %d routers have an answer", seed, o.complete, h.Routers)
		}
	}
}

func TestADoubtedOutlierStillCostsTheMean(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if o := mustBeRight(t, neverHandsIn(0, 5000)); o.complete > 0 {
		t.Errorf("%d routers serve a mean that one record would move by 15%%", o.complete)
	}
}

// totalsWithAStray are those of a mesh in which one router finds no mixer.
func totalsWithAStray(t *testing.T) tally.Totals {
	t.Helper()
	h := neverHandsIn(0, 1)
	w := newWorld(h.setting)
	stray := w.routers[h.Routers-1]
	w.meddle = func(p packet) []time.Duration {
		if p.from == stray && (p.kind() == wire.KindReserve || p.kind() == wire.KindCarried) {
			return nil
		}
		return []time.Duration{0}
	}
	if w.runUntil(end + epoch/2); len(w.served) == 0 {
		t.Fatal("not even the count was served")
	}
	return w.served[0].Totals
}

func TestOpenOneStrayCostsNoAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	var failure error
	if bound := totalsWithAStray(t).Bound; bound.Core() > 1 {
		failure = fmt.Errorf("the bound is %v", bound)
	}
	testenv.KnownBug(t, 1423, failure)
}

func TestTheDoubtOfARouterWithoutAMixerIsNotListed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if totals := totalsWithAStray(t); len(totals.Doubted) > 0 || totals.Bound.Core() <= 1 {
		t.Errorf("%d doubts are listed, and the bound is %v", len(totals.Doubted), totals.Bound)
	}
}

func TestOpenOneDoubtInASmallRegionCostsNoAnswer(t *testing.T) {
	t.Parallel()
	h := neverHandsIn(0, 1)
	h.Routers, h.Turn = 24, 2
	var failure error
	if o := mustBeRight(t, h); o.complete < h.Routers-1 {
		failure = fmt.Errorf("%d of %d routers have an answer", o.complete, h.Routers)
	}
	testenv.KnownBug(t, 41, failure)
}

func TestAMeanNearZeroDoesNotMakeADoubtCostTheFractions(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	h := neverHandsIn(0, 0)
	h.Outlier = stranger
	p := stage(cancelling(h, 0.01))
	p.runUntil(end + epoch/2)
	serving := map[*router]bool{}
	for _, s := range p.served {
		if tally.LayoutOf(s.Revision.Questions).Figures(s.Totals).Fields["region"].Fractions["west"].Served {
			serving[s.by] = true
		}
	}
	if len(serving) < h.Routers-1 {
		t.Errorf("%d of %d routers serve the smallest fraction", len(serving), h.Routers)
	}
}
