package mixing_test

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// A line in no blur loses the first four packets that carry the router's record, as one that loses 29% does once in 140 times.
// The router crashes after the blur, so it is still owed its place.
func TestOpenARouterOnASlowLineThatCrashesAfterTheBlurIsNotLeftOut(t *testing.T) {
	t.Parallel()
	var all error
	for seed := range 5 * *seedsPerCase {
		w := newWorld(setting{Seed: 211800 + seed, Routers: 10, Turn: 2, Latency: 10 * time.Millisecond})
		slow, lost := w.routers[9], 0
		w.meddle = func(k packet) []time.Duration {
			switch kind := k.kind(); {
			case k.to == slow:
				return []time.Duration{epoch * 29 / 1000}
			case k.from == slow && w.now > passStart-epoch/50 && lost < 4 && (kind == wire.KindHandIn || kind == wire.KindDoubt):
				lost++
				return nil
			}
			return []time.Duration{0}
		}
		w.runUntil(end + epoch/27)
		slow.kill()
		w.runUntil(end + epoch/3)
		all = errors.Join(all, w.wrongCount())
	}
	testenv.KnownBug(t, 2118, all)
}
