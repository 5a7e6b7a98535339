package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/tally"
)

// All of the router's delay is on the way up, which puts its mesh time half a round trip ahead. That line is in no blur.
func TestARouterWithASlowUploadIsCountedWithTheRecordThatItHeldAtTheEnd(t *testing.T) {
	t.Parallel()
	answered := 0
	for seed := range 3 * *seedsPerCase {
		w := newWorld(setting{Seed: 210000 + seed, Routers: 6, Latency: 10 * time.Millisecond})
		slow := w.routers[5]
		w.meddle = func(k packet) []time.Duration {
			switch {
			case k.from == slow:
				return []time.Duration{epoch / 33}
			case k.to == slow && w.now < epoch/33:
				return nil // the reply to a probe that left before the line was slow
			}
			return []time.Duration{0}
		}
		w.runUntil(end - epoch/29)
		slow.x = 1000
		slow.call(func() { slow.node.SetRecord(w.now, slow.record()) })
		w.runUntil(end + epoch/3)
		truth := 0.0
		for _, r := range w.routers {
			truth += r.x / float64(w.Routers)
		}
		for _, s := range w.served {
			if mean := tally.LayoutOf(s.Revision.Questions).Figures(s.Totals).Fields["x"].Mean; mean.Served {
				if answered++; mean.Low > truth || mean.High < truth {
					t.Errorf("seed %d: %v serves a mean of %v to %v for %v", w.Seed, s.by, mean.Low, mean.High, truth)
				}
			}
		}
	}
	if answered == 0 {
		t.Error("no mean was served")
	}
}
