package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router that gets no grant also asks its links. One of those may mix, and goes by the first ask that reaches it.
func TestEveryAskForAMixerSaysThatARecordIsToCome(t *testing.T) {
	t.Parallel()
	w := newWorld(setting{Routers: 12, Turn: 4, Latency: 40 * time.Millisecond})
	w.runUntil(end - epoch/4)
	asks, silent := map[[2]*router]bool{}, 0
	w.meddle = func(k packet) []time.Duration {
		switch m := wire.Decode(k.payload).(type) {
		case *wire.Reservation:
			return nil
		case *wire.Reserve:
			if asks[[2]*router{k.from, k.to}] = true; !m.Covered {
				silent++
			}
		default:
		}
		return []time.Duration{0}
	}
	if w.runUntil(end); silent > 0 || len(asks) < w.Routers {
		t.Errorf("asks went along %d paths, and %d promised no record", len(asks), silent)
	}
}
