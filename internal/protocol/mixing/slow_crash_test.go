package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The router's download is slow and it has just begun to lose 29% each way, which is no blur. It crashes after the blur, so it is still owed its place.
func TestOpenARouterOnASlowLineThatCrashesAfterTheBlurIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	var failure error
	for seed := uint64(0); seed < 2000 && failure == nil; seed++ {
		w := newWorld(setting{Seed: 211800 + seed, Routers: 10, Turn: 2, Latency: 10 * time.Millisecond})
		slow := w.routers[9]
		w.meddle = func(k packet) []time.Duration {
			switch {
			case (k.from == slow || k.to == slow) && w.now > end-epoch/6 && w.rand.Float64() < 0.29:
				return nil
			case k.to == slow:
				return []time.Duration{epoch * 29 / 1000}
			}
			return []time.Duration{0}
		}
		w.runUntil(end + epoch/27)
		slow.kill()
		w.runUntil(end + epoch/3)
		failure = w.wrongCount()
	}
	testenv.KnownBug(t, 2118, failure)
}
