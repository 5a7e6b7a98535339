package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// The owner of the lowest token answers only those to whom it has just offered. Its token still spreads, and every round trip to it works.
func TestATokenWhoseOwnerIsHardToDialGivesOneCircleOneName(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	answered, passes := uint64(0), 10**seedsPerCase
	for seed := range passes {
		w := newWorld(setting{Seed: 238000 + seed, Routers: 34, Turn: 1, Latency: 60 * time.Millisecond})
		w.runUntil(end - epoch/2)
		w.routers[33].kill() // so that the count is not the usual one, and circles are named
		owner := w.routers[0]
		for _, r := range w.routers[:33] {
			if wire.Hash(uint64(r.id()), uint64(trialEpoch)) < wire.Hash(uint64(owner.id()), uint64(trialEpoch)) {
				owner = r
			}
		}
		offeredAt := map[*router]time.Duration{}
		w.meddle = func(k packet) []time.Duration {
			switch {
			case k.kind() != wire.KindOffer:
			case k.from == owner:
				offeredAt[k.to] = w.now
			case k.to == owner && w.now > offeredAt[k.from]+epoch/200:
				return nil
			}
			return []time.Duration{0}
		}
		if w.runUntil(end + epoch/3); len(w.served) >= 33 {
			answered++
		}
	}
	if t.Logf("%d of %d passes were answered", answered, passes); answered < passes {
		t.Error("want all")
	}
}
