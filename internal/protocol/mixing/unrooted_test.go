package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// One mixer hears only from those that have the token but no round trip to its owner yet, and is then cut off until the mixing is over. A crash calls for a canvass.
func TestAMixerThatMissedMostOfTheMixingNamesNoOtherCircle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h := hardCase{faults: []fault{
			start.plus(-epoch / 100).kill(client | deputy),
			start.drop(anyone, ward, only(wire.KindOffer), epoch/60),
			start.plus(epoch/60).cut(stranger, epoch/12),
		}}.on(seed)
		h.Routers, h.WardLeads = 40, true
		p, named := stage(h), map[wire.Circle]bool{}
		p.runUntil(passStart + time.Millisecond)
		p.meddle = func(k packet) []time.Duration {
			if c, ok := wire.Decode(k.payload).(*wire.Canvass); ok && c.Circle != wire.Strays {
				named[c.Circle] = true
			}
			return p.fate(k)
		}
		if p.runUntil(end + epoch/4); len(named) != 1 {
			t.Errorf("seed %d: %d circles were named, want one", seed, len(named))
		}
	}
}
