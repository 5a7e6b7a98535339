package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// One router loses most of its paths, as when the mappings of its peers' NATs lapse. All others still reach each other, so no group depends on it.
func TestOpenARouterThatReachesAThirdOfTheMeshNamesNoGroup(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const routers, reached = 60, 20
	var failure error
	for seed := uint64(0); seed < 60 && failure == nil; seed++ {
		w := newWorld(setting{Seed: seed, Routers: routers, Latency: 40 * time.Millisecond})
		w.runUntil(2 * epoch)
		narrow := w.routers[1:2]
		w.meddle = func(p packet) []time.Duration {
			if m, ok := wire.Decode(p.payload).(*wire.Canvass); ok && m.Circle.Routers() > 1 && failure == nil {
				failure = fmt.Errorf("seed %d: %v names a group of %d", seed, p.from, m.Circle.Routers())
			}
			if p.crosses(narrow) && max(p.from.index, p.to.index) > reached {
				return nil
			}
			return []time.Duration{0}
		}
		w.runUntil(6 * epoch)
	}
	testenv.KnownBug(t, 2337, failure)
}
