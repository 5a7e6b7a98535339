package presence

import "tidepool.example/tidepool/internal/protocol/meshtime"

// Steady reports whether the node has had company under one winner, and most of its links, in the last slots of an epoch.
func (p *Presence) Steady(e meshtime.EpochID, slots int) bool {
	first := e.LastSlot() + 1 - meshtime.Slot(slots)
	for slot := first; slot <= e.LastSlot(); slot++ {
		if p.Shared(slot) == 0 || p.Shared(slot) != p.Shared(first) {
			return false
		}
	}
	return p.troubledIn < first
}

// Stayed counts the links that were there before an epoch began, and have sent a beat after its end. It is for the second slot after that.
func (p *Presence) Stayed(e meshtime.EpochID) (links uint32) {
	for _, l := range p.links {
		if l.since <= (e-2).LastSlot() && l.heard&2 != 0 {
			links++
		}
	}
	return links
}
