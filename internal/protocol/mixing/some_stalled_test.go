package mixing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// Over three routers and a hundredth are starved, but far fewer than a fifth.
func TestAFewRoutersOnABusyCoreAreCountedOrTheIDIsRefused(t *testing.T) {
	const ids = 12
	for _, c := range []struct{ routers, starved, turn int }{{48, 7, 0}, {100, 8, 4}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(setting{Routers: c.routers, Turn: c.turn, Latency: 10 * time.Millisecond})
			w.runUntil(end)
			w.starve(c.starved, end+ids*epoch/2)
			var counts []float64
			for id := range meshtime.EpochID(ids + 5) {
				counts = append(counts, w.countAt(trialEpoch+2+id))
			}
			if slices.ContainsFunc(counts, func(n float64) bool { return n > 0 && n < float64(c.routers) }) || counts[len(counts)-1] == 0 {
				t.Errorf("the counts are %.0f", counts)
			}
		})
	}
}
