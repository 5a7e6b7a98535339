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
