package presence

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// BlackedOut reports whether a spell alone has kept the node out of a result, while it was never in another side's company.
// submitted says whether it has sent its record to anyone.
func (p *Presence) BlackedOut(r *wire.Result, submitted bool) bool {
	e := meshtime.EpochID(r.Memory.Epoch)
	last := e.LastSlot()
	for i, theirs := range slices.Concat(r.Measure[:], r.After[:]) {
		if own := p.Settled(slotIn(last, i)); own > frozen && theirs != 0 && !sameWinner(own, theirs) {
			return false
		}
	}
	own := p.Testimony(e, false)
	own[wire.HistorySlots-1] = 0 // a mixer may have taken the record before that slot was over
	return !submitted && (Judge(&own, &r.Measure, Hearing{}) == Out || p.wasDarkIn(last) || p.wasDarkIn(last+1))
}

func (p *Presence) wasDarkIn(slot meshtime.Slot) bool {
	return slot < p.slot && p.Shared(slot) == 0 && p.askedInVain(slot) && p.provenSilent(slot)
}
