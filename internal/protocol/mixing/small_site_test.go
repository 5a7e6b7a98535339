package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The rest are then under two thirds of the mesh, but it is the site that depends on the bridge, and its records are carried over.
func TestASmallSiteDoesNotSilenceAMeshThatHasShrunk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const gateway, crashed, ids = 36, 16, 6
	for seed := range uint64(3) {
		w := newWorld(setting{Seed: seed, Routers: 40, Latency: 40 * time.Millisecond})
		w.runUntil(end)
		w.meddle = func(k packet) []time.Duration {
			if behind(gateway)(k.from.index, k.to.index) {
				return nil
			}
			return []time.Duration{0}
		}
		for _, r := range w.routers[1 : 1+crashed] {
			r.kill()
		}
		answered := 0
		for id := trialEpoch + 8; id < trialEpoch+8+ids; id++ {
			w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
			if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil {
				answered++
			}
		}
		if 2*answered < ids {
			t.Errorf("seed %d answers %d of %d ids", seed, answered, ids)
		}
	}
}
