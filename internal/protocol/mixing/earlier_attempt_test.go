package mixing_test

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// One doubt among so few puts the count at the edge of its tolerance.
func TestACountThatOnlyTheLastAttemptMissesIsServed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		w := newWorld(setting{Seed: seed, Routers: 30, Turn: 2, Latency: 20 * time.Millisecond})
		w.runUntil(end - epoch/5)
		doubted := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return r.mixer() == nil })]
		w.meddle = func(p packet) []time.Duration {
			if p.from == doubted && p.kind() == wire.KindHandIn {
				return nil
			}
			return []time.Duration{0}
		}
		w.runUntil(end + epoch/2 - time.Second)
		if slices.ContainsFunc(w.routers, func(r *router) bool { return r.mixer() != nil && r.mixer().OnlyEarlierServes() }) {
			if len(w.served) == 0 {
				t.Errorf("seed %d has no answer", seed)
			}
			return
		}
	}
	t.Error("no pass was at the edge")
}
