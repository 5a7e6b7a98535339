package mixing_test

import (
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/tally"
)

// wideGateway is a site of the last routers. The first of them keeps paths to so many of the rest that it is no bridge.
type wideGateway struct{ rest, site, reached int }

// crashesAfter fails the other paths some time before the next epoch's end. The gateway crashes so many ids later, just too late for a blur.
func (g wideGateway) crashesAfter(seed uint64, beforeTheEnd time.Duration, ids meshtime.EpochID) error {
	w := newWorld(setting{Seed: seed, Routers: g.rest + g.site, Turn: 2, Latency: 150 * time.Millisecond})
	w.runUntil(end + epoch/2 - beforeTheEnd)
	w.meddle = func(k packet) []time.Duration {
		inner, outer := min(k.from.index, k.to.index), max(k.from.index, k.to.index)
		if inner < g.rest && (outer > g.rest || outer == g.rest && inner < g.rest-g.reached) {
			return nil
		}
		return []time.Duration{0}
	}
	w.runUntil(end + time.Duration(ids)*epoch/2 + epoch/28)
	w.routers[g.rest].kill()
	w.runUntil(end + time.Duration(ids+1)*epoch/2)
	if r, _, _ := w.routers[0].node.ResultFor(w.now, trialEpoch+ids); r != nil {
		if count := tally.LayoutOf(r.Revision.Questions).Count(r.Totals); count.High < float64(w.Routers) {
			return fmt.Errorf("seed %d: %v to %v is served for %d", seed, count.Low, count.High, w.Routers)
		}
	}
	return nil
}
