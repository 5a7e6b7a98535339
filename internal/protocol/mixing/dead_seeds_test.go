package mixing_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// joinAmidDeadSeeds starts a ninth router just before the epoch, with some seeds that are down and one that is up. What it sends is dropped while lost says so.
func joinAmidDeadSeeds(seed uint64, dead uint16, lost func(w *world, asks int) bool) *world {
	const routers = 8
	w := unstarted(setting{Seed: seed, Routers: routers + 1, Latency: 50 * time.Millisecond})
	joiner, asks := w.routers[routers], 0
	w.meddle = func(p packet) []time.Duration {
		if p.from == joiner && p.kind() == wire.KindProbe {
			asks++
		}
		if p.from == joiner && lost(w, asks) {
			return nil
		}
		return []time.Duration{0}
	}
	for _, each := range w.routers[:routers] {
		each.boot()
	}
	w.runUntil(end - epoch - epoch/14)
	joiner.boot(func(cfg *protocol.Config) {
		for port := range dead {
			cfg.Seeds = append(cfg.Seeds, netip.AddrPortFrom(joiner.addr().Addr(), 100+port))
		}
	})
	w.runUntil(end + epoch/2)
	return w
}

// A line in no blur loses that many now and then.
func TestAJoinerWhoseAsksOfItsOneLiveSeedAreLostIsNotLeftOut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		if err := joinAmidDeadSeeds(seed, 2, func(_ *world, asks int) bool { return asks < coverage.SureAsks*3/4 }).wrongCount(); err != nil {
			t.Error(err)
		}
	}
}

// lateLineCost has the joiner's line come up E/4 into the epoch.
func lateLineCost(seed uint64, dead uint16) error {
	if w := joinAmidDeadSeeds(seed, dead, func(w *world, _ int) bool { return w.now < end-epoch*3/4 }); len(w.served) < w.Routers-1 {
		return fmt.Errorf("seed %d: %d serve", seed, len(w.served))
	}
	return nil
}

func TestAJoinerWithDeadSeedsWhoseLineComesUpLateCostsNoAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		if err := lateLineCost(seed, 2); err != nil {
			t.Error(err)
		}
	}
}
