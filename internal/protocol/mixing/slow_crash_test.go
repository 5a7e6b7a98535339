package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The router's download is slow and it has just begun to lose packets each way, which is no blur. It crashes after the blur, so it is still owed its place.
func TestARouterOnASlowLineThatCrashesAfterTheBlurIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, line := range map[string]struct {
		loss  float64
		delay time.Duration
		seeds uint64
	}{"slow": {0.29, epoch * 29 / 1000, 2000}, "lossy": {0.45, epoch * 14 / 1000, 200}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answered := uint64(0)
			for seed := range line.seeds {
				w := newWorld(setting{Seed: 211800 + seed, Routers: 10, Turn: 2, Latency: 10 * time.Millisecond})
				slow := w.routers[9]
				w.meddle = func(k packet) []time.Duration {
					switch {
					case (k.from == slow || k.to == slow) && w.now > end-epoch/6 && w.rand.Float64() < line.loss:
						return nil
					case k.to == slow:
						return []time.Duration{line.delay}
					}
					return []time.Duration{0}
				}
				w.runUntil(end + epoch/27)
				slow.kill()
				w.runUntil(end + epoch/3)
				if err := w.wrongCount(); err != nil {
					t.Error(err)
				}
				answered += uint64(min(len(w.served), 1))
			}
			if 2*answered < line.seeds {
				t.Errorf("only %d of %d passes have an answer", answered, line.seeds)
			}
		})
	}
}
