package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// offersWith counts those of a first attempt in which some mixers crash after their second accepted offer.
func offersWith(t *testing.T, crashes int) (offers int) {
	t.Helper()
	w := newWorld(allMix)
	w.runUntil(passStart)
	w.meddle = func(k packet) []time.Duration {
		if o, ok := wire.Decode(k.payload).(*wire.Offer); ok && o.Attempt == 1 && !o.Empty {
			if offers++; o.Sequence == 3 && crashes > 0 && !k.from.mixer().Leading() {
				crashes--
				k.from.kill()
			}
		}
		return []time.Duration{0}
	}
	if w.runUntil(end + epoch/3); len(w.served) == 0 {
		t.Error("the pass has no answer")
	}
	return offers
}

func TestAMixingThatCannotGrowCalmEndsOnceItStandsStill(t *testing.T) {
	t.Parallel()
	if calm, crashed := offersWith(t, 0), offersWith(t, 1); 8*crashed > 9*calm {
		t.Errorf("a crash takes the offers from %d to %d, want at most an eighth more", calm, crashed)
	}
}
