package mixing_test

import (
	"testing"
	"time"
)

// A stall makes the mixers' hop longer than a router's own for eight epochs, and a crash makes the mixers wait for the missing.
func TestACrashAfterABriefStallCostsNoAnswer(t *testing.T) {
	t.Parallel()
	for seed := range 5 * *seedsPerCase {
		w := newWorld(setting{Seed: 206000 + seed, Routers: 10, Latency: time.Millisecond})
		w.later = 2
		w.runUntil(end - epoch + epoch/100)
		for _, r := range w.routers {
			r.pause(epoch / 20)
		}
		w.runUntil(end)
		w.routers[9].kill()
		if w.runUntil(end + epoch*3/2); len(w.served) < 9 {
			t.Errorf("seed %d: %d of the 9 others serve the id after the next", w.Seed, len(w.served))
		}
	}
}
