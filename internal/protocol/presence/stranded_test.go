package presence

import "testing"

// A cut has taken all of its links, and the 21 contacts that a search asks in its first slot.
func TestASlotInWhichASearchFindsNobodyIsNoProof(t *testing.T) {
	p, epoch := seen("66666666666066")
	p.spell.metAt = p.env.Clock.Instant(p.env.Schedule.SlotStart(p.slot - keptSlots))
	slot := slotIn(p.slot, 11)
	p.tags[slot%keptSlots], *p.evidenceOf(slot) = history("b")[0], evidence{asked: 29, probes: 21, links: 2, vouching: vouching{unvouched: 2}}
	own, measure := p.Testimony(epoch, false), history("aaaaaaaaaaaaaa")
	if Judge(&own, &measure, Hearing{}) == Out {
		t.Error("the router is out")
	}
}
