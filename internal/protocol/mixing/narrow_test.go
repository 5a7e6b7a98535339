package mixing_test

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

func TestARouterWhoseLongPacketsAreLostIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds, beatWithHint, shortReply, all = 3, wire.BeatBytes + 7, 48, wire.MaxPayload
	const reserving = end - epoch/5
	for name, c := range map[string]struct {
		from time.Duration
		// out and in are the longest payloads that pass.
		out, in int
		// A stray's requests for a mixer are lost too, so it can only be doubted.
		mixes, stray bool
	}{
		"from the pass's start": {from: passStart, out: wire.BeatBytes, in: all},
		"a mixer":               {from: passStart, out: wire.BeatBytes, in: all, mixes: true},
		"both ways":             {from: reserving, out: beatWithHint, in: shortReply},
		"without a mixer":       {from: reserving, out: beatWithHint, in: shortReply, stray: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(seeds) {
				w := newWorld(setting{Seed: seed, Routers: 100, Turn: 4, Latency: 20 * time.Millisecond})
				w.runUntil(reserving)
				narrow, noted := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return (r.mixer() != nil) == c.mixes })], false
				w.meddle = func(p packet) []time.Duration {
					tooLong := p.from == narrow && len(p.payload) > c.out || p.to == narrow && len(p.payload) > c.in
					if w.now >= c.from && tooLong || c.stray && p.from == narrow && p.kind() == wire.KindReserve {
						return nil
					}
					noted = noted || p.to == narrow && p.kind() == wire.KindNoted
					return []time.Duration{0}
				}
				w.finish(t, w.Routers)
				counted := slices.ContainsFunc(w.served, func(s serving) bool {
					return tally.LayoutOf(s.Revision.Questions).Count(s.Totals).Low == float64(w.Routers)
				})
				if c.stray && !noted || !c.stray && !counted {
					t.Errorf("seed %d: its doubt is noted: %v; one of %d answers counts it: %v", seed, noted, len(w.served), counted)
				}
			}
		})
	}
}
