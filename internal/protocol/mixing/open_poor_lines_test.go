package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The promises allow all of these, though every router runs throughout and some of its packets get through.
func TestOpenRunningRoutersAreCounted(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for bug, play := range map[int]func(seed uint64) error{3: poorBeforeTheEpoch, 13: nearlyAllLost(3), 69: nearlyAllLost(2), 920: oneOfManyHeldUp} {
		t.Run(fmt.Sprint(bug), func(t *testing.T) {
			t.Parallel()
			var failure error
			for seed := uint64(0); seed < 100 && failure == nil; seed++ {
				failure = play(seed)
			}
			testenv.KnownBug(t, bug, failure)
		})
	}
}

// poorBeforeTheEpoch has one line lose 98% for E/4, until E/14 into the epoch.
func poorBeforeTheEpoch(seed uint64) error {
	const until = end + epoch/14
	w := newWorld(setting{Seed: seed, Routers: 12, Latency: 20 * time.Millisecond})
	w.later, w.meddle = 2, func(p packet) []time.Duration {
		if max(p.from.index, p.to.index) == 11 && w.now > until-epoch/4 && w.now < until && w.rand.Float64() < 0.98 {
			return nil
		}
		return []time.Duration{0}
	}
	w.runUntil(end + epoch*3/2)
	return w.wrongCount()
}

func nearlyAllLost(routers int) func(seed uint64) error {
	return func(seed uint64) error {
		w := newWorld(setting{Seed: seed, Routers: routers, Latency: 20 * time.Millisecond, Loss: 0.995})
		w.later = 6
		w.runUntil(end + epoch*7/2)
		return w.wrongCount()
	}
}

// oneOfManyHeldUp has one router stall through the hand-in, while the rest run.
func oneOfManyHeldUp(seed uint64) error {
	w := newWorld(setting{Seed: seed, Routers: 40, Latency: 10 * time.Millisecond})
	w.runUntil(passStart - epoch/100)
	w.routers[39].pause(epoch / 6)
	w.runUntil(end + epoch/2)
	return w.wrongCount()
}
