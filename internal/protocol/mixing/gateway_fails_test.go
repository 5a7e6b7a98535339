package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// wideGateway is a site of the last routers. The first of them keeps paths to many of the rest.
type wideGateway struct{ rest, site, reached int }

// part fails the other paths 3E/8 before the next epoch's end.
func (g wideGateway) part(seed uint64) *world {
	w := newWorld(setting{Seed: seed, Routers: g.rest + g.site, Turn: 2, Latency: 150 * time.Millisecond})
	w.runUntil(end + epoch/8)
	w.meddle = func(k packet) []time.Duration {
		inner, outer := min(k.from.index, k.to.index), max(k.from.index, k.to.index)
		if inner < g.rest && (outer > g.rest || outer == g.rest && inner < g.rest-g.reached) {
			return nil
		}
		return []time.Duration{0}
	}
	return w
}

func (g wideGateway) crashesAfter(seed uint64, ids meshtime.EpochID) error {
	return g.crash(g.part(seed), ids)
}

// crash kills the gateway after that or a later end, just too late for a blur and before any canvass.
func (g wideGateway) crash(w *world, ids meshtime.EpochID) error {
	w.runUntil(end + time.Duration(ids)*epoch/2 + epoch/28)
	w.routers[g.rest].kill()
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
	t.Parallel()
	if err := smallSite.omission(t, 12, 1); err != nil {
		t.Error(err)
	}
}

// All passes since the paths failed have been refused, and in some the gateway has mixed with both groups.
func TestALargeSiteWhoseGatewayFailsInALaterPassIsNotLeftOut(t *testing.T) {
	t.Parallel()
	if err := largeSite.omission(t, 2, 11); err != nil {
		t.Error(err)
	}
}

// Its routers still reach so many that they look for no gateway, and no canvass has shown two circles yet.
func TestOpenALargeSiteWhoseGatewayFailsInItsFirstPassIsNotLeftOut(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 732, largeSite.omission(t, 40, 1))
}
