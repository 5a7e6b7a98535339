package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// wideGateway is a site of the last routers. The first of them keeps paths to many of the rest.
type wideGateway struct {
	rest, site, reached int
	// allMix is as in a small mesh whose file has no turn, and fewMix as in a large one.
	allMix, fewMix bool
	// uncounted loses each roll call of the passes before, so that the mesh has never had an answer.
	uncounted bool
	// later holds up the failure of the other paths.
	later time.Duration
}

// part fails the other paths 3E/8 before the next epoch's end, which mostly costs the pass that is under way.
func (g wideGateway) part(seed uint64) *world {
	s := setting{Seed: seed, Routers: g.rest + g.site, Turn: 2, Latency: 150 * time.Millisecond}
	if g.allMix {
		s.Turn = 1
	} else if g.fewMix {
		s.Turn = 0
	}
	w, failAt := newWorld(s), end+epoch/8+g.later
	w.meddle = func(k packet) []time.Duration {
		inner, outer := min(k.from.index, k.to.index), max(k.from.index, k.to.index)
		failed := inner < g.rest && (outer > g.rest || outer == g.rest && inner < g.rest-g.reached)
		if failed && w.now > failAt || g.uncounted && w.now < end+epoch/2 && k.kind() == wire.KindCall {
			return nil
		}
		return []time.Duration{0}
	}
	w.runUntil(failAt)
	return w
}

func (g wideGateway) crashesAfter(seed uint64, ids meshtime.EpochID) error {
	return g.crash(g.part(seed), ids)
}

// crash kills the gateway after that or a later end, just too late for a blur and before any canvass.
func (g wideGateway) crash(w *world, ids meshtime.EpochID) error {
	w.runUntil(end + time.Duration(ids)*epoch/2 + epoch/28)
	w.routers[g.rest].kill()
	return w.omits(ids)
}

// omits runs until an id has had its time, and looks for too low a count.
func (w *world) omits(ids meshtime.EpochID) error {
	w.runUntil(end + time.Duration(ids+1)*epoch/2)
	if r, _, _ := w.routers[0].node.ResultFor(w.now, trialEpoch+ids); r != nil {
		if count := tally.LayoutOf(r.Revision.Questions).Count(r.Totals); count.High < float64(w.Routers) {
			return fmt.Errorf("seed %d: %v to %v is served for %d", w.Seed, count.Low, count.High, w.Routers)
		}
	}
	return nil
}

// omission plays up to the first wrong seed.
func (g wideGateway) omission(t *testing.T, seeds uint64, ids meshtime.EpochID) (failure error) {
	t.Helper()
	testenv.Long(t)
	for seed := uint64(0); seed < seeds && failure == nil; seed++ {
		failure = g.crashesAfter(seed, ids)
	}
	return failure
}

var smallSite, largeSite = wideGateway{rest: 49, site: 11, reached: 25}, wideGateway{rest: 60, site: 40, reached: 30}

func TestASmallSiteWhoseGatewayFailsInItsFirstPassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := smallSite.omission(t, 12, 1); err != nil {
		t.Error(err)
	}
}

// All passes since the paths failed have been refused, and in some the gateway has mixed with both groups.
func TestALargeSiteWhoseGatewayFailsInALaterPassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := largeSite.omission(t, 2, 11); err != nil {
		t.Error(err)
	}
}

// Its routers still reach so many that they look for no outlet, and no canvass has shown two circles.
func TestALargeSiteWhoseGatewayFailsIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	afterAnAnswer := largeSite
	afterAnAnswer.later = epoch / 24
	for name, c := range map[string]struct {
		wideGateway
		seeds uint64
		ids   meshtime.EpochID
	}{
		"in its first pass":            {largeSite, 40, 1},
		"in the first after an answer": {afterAnAnswer, 12, 1},
		"in its second":                {largeSite, 6, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := c.omission(t, c.seeds, c.ids); err != nil {
				t.Error(err)
			}
		})
	}
}

// The groups are one circle in each pass, and the routers have given up their search. Without the last pass's count about one seed in 16 is wrong.
func TestALargeSiteWhoseGatewayHasLongMixedWithBothIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	g := largeSite
	g.allMix = true
	for seed := uint64(100); seed < 116; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := g.crashesAfter(seed, 6); err != nil {
				t.Error(err)
			}
		})
	}
}

// The rest see the same in the pass, but none of their links reaches the lost.
func TestTheCrashOfAsManyCostsNoID(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(6) {
		w := newWorld(setting{Seed: seed, Routers: largeSite.rest + largeSite.site, Turn: 2, Latency: 40 * time.Millisecond})
		w.runUntil(end + epoch/8)
		for _, r := range w.routers[largeSite.rest:] {
			r.kill()
		}
		if marks := w.refusals(1, 3); marks != "+++" {
			t.Errorf("seed %d: the ids went %s", seed, marks)
		}
	}
}

// No table holds such a mesh, so the gateway may not know the routers that its links have lost.
func TestASiteInALargeMeshWhoseGatewayFailsInItsFirstPassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := (wideGateway{rest: 460, site: 200, reached: 230, fewMix: true}).omission(t, 3, 1); err != nil {
		t.Error(err)
	}
}

// The search for a gateway does not always suffice. Of the first 20 seeds this one is wrong.
func TestOpenASiteInALargeMeshWhoseGatewayFailsInItsFirstPassIsNeverLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	testenv.KnownBug(t, 732, wideGateway{rest: 460, site: 200, reached: 230, fewMix: true}.crashesAfter(9, 1))
}

// The same with a turn of 2.
func TestOpenASiteInALargeMeshOfManyMixersWhoseGatewayFailsInItsFirstPassIsNotLeftOut(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 732, wideGateway{rest: 460, site: 200, reached: 230}.omission(t, 20, 1))
}

// Without a count nobody is missed, and nobody looks for a gateway.
func TestOpenASiteOfAMeshThatWasNeverCountedIsNotLeftOutWhenItsGatewayFails(t *testing.T) {
	t.Parallel()
	g := largeSite
	g.uncounted = true
	testenv.KnownBug(t, 732, g.omission(t, 20, 1))
}
