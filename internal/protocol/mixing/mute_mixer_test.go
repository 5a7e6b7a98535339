package mixing_test

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// One router's part in the pass reaches no mixer, but only its links that do not mix.
// Once those have their receipts, nothing of theirs reaches their own mixers, as if these had changed address.
func TestADoubtGetsPastALinksMixerThatHasMoved(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := newWorld(setting{Seed: seed, Routers: 48, Turn: 6, Latency: 20 * time.Millisecond})
		w.runUntil(end - epoch/5)
		stray := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return r.mixer() == nil })]
		moved := map[*router]*router{}
		w.meddle = func(p packet) []time.Duration {
			_, inPass := wire.Decode(p.payload).(wire.InPass)
			switch kind := p.kind(); {
			case kind == wire.KindReceipt && p.to.mixer() == nil:
				moved[p.to] = p.from
			case moved[p.from] == p.to, kind == wire.KindCarried,
				p.from == stray && p.to.mixer() != nil && (inPass || wire.Kind(p.payload[0]) == wire.KindFragment):
				return nil
			}
			return []time.Duration{0}
		}
		w.finish(t, w.Routers)
	}
}
