package presence

import (
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Where queues hold the floods up, an election can put several winners in office at once, without any cut. The judge may have seen nothing of it.

// discountRivals takes the proof out of another winner that the node had behind a queue of its own or its links', unless it kept that one for frayedSlots.
// Late beats also look like a one-way cut, so a single such slot loses its mark on a link's word.
func (p *Presence) discountRivals(e meshtime.EpochID, own, measure *wire.History) {
	first := slotIn(e.LastSlot(), 0)
	queued := p.slotsWith(e.LastSlot(), func(v *evidence) bool { return v.queued || v.slow || v.slowLinks })
	queued |= queued<<1 | queued<<2 // a winner takes office in the slot after its election
	for i, tag := range own {
		if tag < leastTag || queued>>i&1 == 0 {
			continue
		}
		under := func(j int) bool {
			same := p.Shared(first+meshtime.Slot(j))|oneWay == tag|firm|oneWay
			return j < len(own) && same && (j < 0 || straysIn(j, tag, measure[j]))
		}
		from, to := i, i
		for under(to) {
			to++
		}
		for under(from - 1) {
			from--
		}
		if to > i && to-from < frayedSlots {
			own[i] &^= firm
		}
		if to-from == 1 && to > i && p.isVouchedFor(first+meshtime.Slot(i), measure[i]) {
			own[i] &^= oneWay
		}
	}
}
