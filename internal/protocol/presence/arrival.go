package presence

import (
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// arrivedApart reports whether the node started just before a result's epoch, amid an election that the result's side did not hold.
// Its history leaves that slot blank, so it may be counted where the routers that it joined are not.
func (p *Presence) arrivedApart(r *wire.Result) bool {
	slot := slotIn(meshtime.EpochID(r.Memory.Epoch).LastSlot(), beforeEpoch-1)
	theirs := r.Measure[beforeEpoch-1]
	blank := p.winnerOf(slot) == 0 && p.env.Schedule.SlotAt(p.since) == slot
	return blank && p.arrival != 0 && theirs != 0 && theirs != p.arrival && theirs == r.Measure[0]
}
