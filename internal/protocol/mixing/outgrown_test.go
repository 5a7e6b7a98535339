package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// By the count of two, each joiner is linked to the whole mesh, so that all can dial it.
func TestJoinersBehindNATDoNotMixByACountFromBeforeThem(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds, hubs, routers = 60, 2, 26
	r := revised(t, firstEpoch, 1, 900)
	for seed := range uint64(seeds) {
		w, dialed := unstarted(setting{Seed: seed, Routers: routers, Latency: 40 * time.Millisecond}), map[[2]*router]bool{}
		w.meddle = func(p packet) []time.Duration {
			dialed[[2]*router{p.from, p.to}] = true
			if p.to.index >= hubs && (p.from.index >= hubs || !dialed[[2]*router{p.to, p.from}]) {
				return nil
			}
			return []time.Duration{0}
		}
		for _, hub := range w.routers[:hubs] {
			hub.boot(holding(r))
		}
		w.runUntil(2*epoch + time.Duration(seed)*epoch/2/seeds)
		for _, joiner := range w.routers[hubs:] {
			joiner.boot(trusting(r))
			w.runUntil(w.now + epoch/100)
		}
		w.runUntil(w.now + 2*epoch)
		if result, why := w.routers[0].node.Latest(w.now); result == nil {
			t.Errorf("seed %d: two epochs after the joins: %v", seed, why.Reason)
		}
	}
}
