package presence

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router tells its links of a stall for stallNews slots, since it may get nothing through when the pass comes.
const stallNews = 2

// stall is the last slot in which a link, which may since have been given up, has told of one.
type stall struct {
	tag  uint32
	slot meshtime.Slot
}

func stallTag(router wire.NodeID) uint32 { return uint32(wire.Hash(uint64(router))) }

// noteStall keeps the latest.
func (p *Presence) noteStall(link wire.NodeID) {
	news := stall{stallTag(link), p.slot}
	p.stalls = append(slices.DeleteFunc(p.stalls, func(s stall) bool { return s.tag == news.tag }), news)
	p.stalls = p.stalls[max(len(p.stalls)-(wire.MostStalled-1), 0):]
}

// StalledNear has the tags of the node and its links, if they have stood still since an epoch began.
func (p *Presence) StalledNear(e meshtime.EpochID) (tags []uint32) {
	if p.env.StalledIn(e) {
		tags = append(tags, stallTag(p.env.ID))
	}
	for _, s := range p.stalls {
		if s.slot >= slotIn(e.LastSlot(), beforeEpoch+stallNews) {
			tags = append(tags, s.tag)
		}
	}
	return tags
}

// WithSleep writes into a testimony a pause that has covered no whole slot. Every judge finds it out, whatever the mesh has been through.
func WithSleep(own wire.History) wire.History {
	own[wire.HistorySlots-1] = frozen | oneWay
	return own
}
