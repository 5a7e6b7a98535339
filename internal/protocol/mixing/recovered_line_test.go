package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// recoversBeforeAnEpoch has the last of five lines lose 97% for so long that its router has no links, until E/25 before an epoch.
func recoversBeforeAnEpoch(seed uint64) error {
	const routers, start, ids = 5, end + 2*epoch, 6
	w := newWorld(setting{Seed: seed, Routers: routers, Latency: 20 * time.Millisecond})
	w.later, w.meddle = ids, func(p packet) []time.Duration {
		if max(p.from.index, p.to.index) == routers-1 && w.now > end && w.now < start-epoch/25 && w.rand.Float64() < 0.97 {
			return nil
		}
		return []time.Duration{0}
	}
	w.runUntil(start)
	return w.omits(ids)
}

// No blur covers that router, whose line works throughout the epoch.
func TestARouterWhoseLineRecoversJustBeforeAnEpochIsCounted(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(100) {
		if err := recoversBeforeAnEpoch(seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
