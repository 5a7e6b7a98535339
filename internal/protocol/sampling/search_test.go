package sampling

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestARouterWithoutLinksOrBudgetStillProbesInEverySlot(t *testing.T) {
	s := samplerOf(Side{Size: 3000, Usual: 3000}, leastContacts)
	e := s.env
	s.Heard(&wire.Welcome{})
	for e.Withheld == 0 {
		e.Send(contactAt(1).Addr, &wire.Beat{Again: true})
	}
	s.Search(true)
	for slot := 1; slot <= 2*meshtime.SlotsPerPass; slot++ {
		e.Now, e.Probes = e.Now+e.Schedule.SlotLength(), 0
		s.stepSearch(true)
		if s.recall(true); slot >= graceSlots && e.Probes == 0 {
			t.Errorf("slot %d has no probe", slot)
		}
	}
}
