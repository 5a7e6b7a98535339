package presence

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// After many routers have failed, another may have asked only the dead. That does not explain a silence towards a link that lives.

// absence is a slot in which a link was asked in vain, while the node had company and a good line.
type absence struct {
	link wire.NodeID
	slot meshtime.Slot
}

// reviewAbsences ends a slot.
func (p *Presence) reviewAbsences() {
	p.absences = slices.DeleteFunc(p.absences, func(a absence) bool { return a.slot <= p.slot-keptSlots })
	if p.company&1 == 0 || p.Lossy() || p.Tight() {
		return
	}
	for i := range p.links {
		if l := &p.links[i]; l.since < p.slot && l.heard&1 == 0 && l.asks >= maxAsks {
			p.absences = append(p.absences, absence{l.ID, p.slot})
		}
	}
}

// InEpoch are the slots of a history that lie within its epoch.
const InEpoch Slots = 1<<wire.HistorySlots - 1<<beforeEpoch

// DarkIn lists the slots of a testimony in which the router asked in vain.
func DarkIn(own *wire.History) (slots Slots) {
	for i, tag := range own {
		if tag&^oneWay == dark {
			slots |= 1 << i
		}
	}
	return slots
}

// SawAbsent reports whether the node was on the measure's side and could not reach a router, in any of some slots.
func (p *Presence) SawAbsent(router wire.NodeID, e meshtime.EpochID, measure *wire.History, slots Slots) bool {
	for i, winner := range measure {
		slot := slotIn(e.LastSlot(), i)
		if slots>>i&1 != 0 && p.Shared(slot) == winner && slices.Contains(p.absences, absence{router, slot}) {
			return true
		}
	}
	return false
}
