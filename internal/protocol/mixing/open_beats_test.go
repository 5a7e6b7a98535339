package mixing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// No reply to a probe is as short as a beat. A line that lost the longer beats too would complete no round trip, which is a cut.
func TestOpenARouterWhoseLinePassesOnlyBeatsIsNotLeftOut(t *testing.T) {
	t.Parallel()
	const beatWithHint = wire.BeatBytes + 7
	var failure error
	for seed := uint64(0); seed < 100 && failure == nil; seed++ { // about one in eight shows it
		w := newWorld(setting{Seed: seed, Routers: 100, Turn: 4, Latency: 20 * time.Millisecond})
		w.runUntil(end - epoch/5)
		narrow := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return (r.mixer() != nil) == (seed%3 == 0) })]
		w.meddle = func(p packet) []time.Duration {
			if (p.from == narrow || p.to == narrow) && p.kind() != wire.KindBeat && (len(p.payload) > beatWithHint || p.kind() == wire.KindWelcome) {
				return nil
			}
			return []time.Duration{0}
		}
		w.runUntil(end + epoch/2 - time.Second)
		for _, s := range w.served {
			if count := tally.LayoutOf(s.Revision.Questions).Count(s.Totals); s.by != narrow && count.High < float64(w.Routers) {
				failure = fmt.Errorf("seed %d: %v counts %v of %d", seed, s.by, count, w.Routers)
			}
		}
	}
	testenv.KnownBug(t, 600, failure)
}
