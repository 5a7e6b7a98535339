package mixing_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// omitsATail lets four routers join 24 as a chain, each with paths only to its neighbours.
func omitsATail(seed uint64) error {
	const core, all = 24, 28
	w := unstarted(setting{Seed: seed, Routers: all, Latency: 40 * time.Millisecond})
	w.meddle = func(k packet) []time.Duration {
		if low, high := min(k.from.index, k.to.index), max(k.from.index, k.to.index); high >= core && low < high-1 {
			return nil
		}
		return []time.Duration{0}
	}
	for _, r := range w.routers[:core] {
		r.boot()
	}
	w.runUntil(end + epoch/4)
	for _, r := range w.routers[core:] {
		r.boot(func(cfg *protocol.Config) { cfg.Seeds = []netip.AddrPort{w.routers[r.index-1].addr()} })
	}
	for id := trialEpoch + 5; id < trialEpoch+15; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil {
			if count := tally.LayoutOf(r.Revision.Questions).Count(r.Totals); count.Served && count.High < all {
				return fmt.Errorf("seed %d: %v to %v is served for %d", seed, count.Low, count.High, all)
			}
		}
	}
	return nil
}

func TestOpenAChainOfFourIsCounted(t *testing.T) {
	t.Parallel()
	var failure error
	for seed := uint64(0); seed < 40 && failure == nil; seed++ {
		failure = omitsATail(seed)
	}
	testenv.KnownBug(t, 338, failure)
}
