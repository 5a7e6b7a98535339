package mixing_test

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A line that is in no blur loses the same packets by chance, but too seldom for a quick test.
func TestARouterWhoseRoundTripsAllFailByChanceIsNotLeftOut(t *testing.T) {
	t.Parallel()
	unlucky := hardCase{faults: []fault{
		start.drop(client, anyone, only(wire.KindHandIn), long),
		start.drop(anyone, client, only(wire.KindWelcome)|only(wire.KindNoted), long),
	}}
	for seed := range uint64(20) {
		if wrong := run(unlucky.on(seed)).wrong; len(wrong) > 0 {
			t.Errorf("seed %d: %s", seed, wrong[0])
		}
	}
}

// No reply to a probe is as short as a beat. A line that lost the longer beats too would complete no round trip, which is a cut.
func TestARouterWhoseLinePassesOnlyBeatsIsNotLeftOut(t *testing.T) {
	t.Parallel()
	const beatWithHint = wire.BeatBytes + 7
	for seed := range uint64(25) {
		w := newWorld(setting{Seed: seed, Routers: 100, Turn: 4, Latency: 20 * time.Millisecond})
		w.runUntil(end - epoch/5)
		narrow := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return (r.mixer() != nil) == (seed%3 == 0) })]
		w.meddle = func(p packet) []time.Duration {
			if (p.from == narrow || p.to == narrow) && p.kind() != wire.KindBeat && (len(p.payload) > beatWithHint || p.kind() == wire.KindWelcome) {
				return nil
			}
			return []time.Duration{0}
		}
		w.finish(t, w.Routers)
	}
}
