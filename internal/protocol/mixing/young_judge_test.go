package mixing_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router has a long blackout early in the epoch, and hands in to a mixer that was rebooting then.
func TestAMixerThatHasRebootedLeavesAnEarlierBlackoutToItsExecutors(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := newWorld(setting{Seed: seed, Routers: 48, Turn: 4, Latency: 40 * time.Millisecond})
		hasTurn := func(r *router) bool { return (uint64(trialEpoch)+wire.Hash(uint64(r.id())))%uint64(w.Turn) == 0 }
		rest := w.routers[1:]
		judge, away := rest[slices.IndexFunc(rest, hasTurn)], rest[slices.IndexFunc(rest, func(r *router) bool { return !hasTurn(r) })]
		w.meddle = func(p packet) []time.Duration {
			switch {
			case (p.from == away || p.to == away) && w.now > end-epoch*49/50 && w.now < end-epoch*7/10:
				return nil
			case p.from == away && p.kind() == wire.KindReserve && w.now > end-epoch/4:
				w.after(w.Latency, away.packetTo(judge, p.payload).deliver)
				return nil
			}
			return []time.Duration{0}
		}
		w.runUntil(end - epoch*13/20)
		judge.node = protocol.New(protocol.Config{
			ID: judge.id(), Epoch: epoch, Turn: w.Turn, Revisions: []*mesh.Revision{questions()},
			Record: judge.record(), Seeds: []netip.AddrPort{w.routers[0].addr()}, Saved: judge.node.Saved(),
		}, judge, w.now)
		judge.call(func() {})
		if w.runUntil(end); judge.mixer() == nil || !slices.Contains(slices.Collect(judge.mixer().Reserved), away.id()) {
			t.Fatalf("seed %d: the router has not reserved that mixer", seed)
		}
		w.runUntil(end + epoch/2)
		if len(w.served) < w.Routers-2 || len(w.served[0].Totals.Doubted) > 0 || w.served[0].Totals.Bound.Core() > 1 {
			t.Errorf("seed %d: %d routers serve an answer, or it has a doubt", seed, len(w.served))
		}
	}
}
