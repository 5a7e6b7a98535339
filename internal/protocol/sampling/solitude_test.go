package sampling

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router that nobody hears is probed in every slot by the rest. One that hears nothing goes round its contacts, and comes by only now and then.
func TestAnotherUnansweredRouterShowsLossOnlyIfNobodyIsHeardSteadily(t *testing.T) {
	for gap, loss := range map[int]bool{1: false, graceSlots + 2: true} {
		s := samplerOf(Side{Size: 16, Usual: 16}, 15)
		for slot := range 2 * steadySlots {
			if s.env.Now += s.env.Schedule.SlotLength(); slot%gap == 0 {
				s.OnProbe(wire.Peer{ID: 2, Addr: contactAt(1).Addr}, &wire.Probe{}, false, nil)
			}
		}
		if s.OnProbe(wire.Peer{ID: 3, Addr: contactAt(2).Addr}, &wire.Probe{Unanswered: true}, false, nil); s.amidLoss() != loss {
			t.Errorf("with a probe every %d slots, it takes its silence for loss: %v", gap, !loss)
		}
	}
}
