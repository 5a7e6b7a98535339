package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// Six routers lose their uplink for two and a half slots, and keep each other company.
func TestABuildingThatDropsBrieflyCostsNoID(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const routers, rest, dropAt, dropFor = 100, 94, end - epoch/3 - epoch/100, epoch * 21 / 100
	for seed := range uint64(20) {
		w := newWorld(setting{Seed: seed, Routers: routers, Turn: 4, Latency: 20 * time.Millisecond})
		w.runUntil(dropAt)
		w.meddle = func(k packet) []time.Duration {
			if w.now < dropAt+dropFor && (k.from.index < rest) != (k.to.index < rest) {
				return nil
			}
			return []time.Duration{0}
		}
		w.runUntil(end + epoch/2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, trialEpoch); r == nil || !tally.LayoutOf(r.Revision.Questions).Figures(r.Totals).Complete() {
			t.Errorf("seed %d: the rest have no answer", seed)
		}
	}
}
