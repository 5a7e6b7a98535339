package mixing_test

import (
	"bytes"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// The joiner's beats bring it neither a hint nor a winner, so it volunteers, and cannot hold a pass.
func TestAJoinerThatVolunteersWithoutAMeasureIsSaidToBeJoining(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := unstarted(setting{Seed: seed, Routers: 3, Latency: 40 * time.Millisecond})
		joiner, volunteered := w.routers[2], false
		w.routers[0].boot()
		w.routers[1].boot()
		w.runUntil(end - 2*epoch/5)
		w.meddle = func(k packet) []time.Duration {
			if k.to != joiner || w.now >= passStart {
				return []time.Duration{0}
			}
			m := wire.Decode(k.payload)
			switch m := m.(type) {
			case *wire.Beat:
				m.Hint, m.Winner, m.Back, m.History = wire.Hint{}, 0, 0, wire.History{}
			case *wire.Welcome:
				m.Hint = wire.Hint{}
			default:
				return []time.Duration{0}
			}
			wire.Encode(m, func(payload []byte) { k.payload = bytes.Clone(payload) })
			w.after(w.Latency, k.deliver)
			return nil
		}
		w.stepped = func(r *router) { volunteered = volunteered || r == joiner && r.mixer() != nil }
		joiner.boot()
		w.runUntil(end + epoch/2)
		w.later = 1 // the first id may be refused
		w.runUntil(end + epoch)
		if !volunteered || len(w.served) < 2 {
			t.Errorf("seed %d: volunteered is %v, and %d answers were served", seed, volunteered, len(w.served))
		}
		for _, s := range w.served {
			if s.Joining != 1 {
				t.Errorf("seed %d: %v says that %d are joining", seed, s.by, s.Joining)
			}
		}
	}
}
