package scope

import "cmp"

// A fall is fresh for freshIDs, counting its own. Their histories may hold a search for the routers that it took.
const freshIDs = 4

// Lately is the most routers that the side has had just before an epoch: in its last two answers, or until a fresh fall.
func (m Memory) Lately(epoch int64) uint32 {
	fallen := m.Falls.fresh(epoch + m.Ahead)
	return max(m.Count, m.Before, min(fallen, cmp.Or(m.SlidTo, fallen)))
}

// fresh is the highest count that a fall was from, of those that are fresh at a date.
func (f Falls) fresh(date int64) (routers uint32) {
	for _, fall := range f.list() {
		if date-fall.Epoch < freshIDs {
			routers = max(routers, fall.Routers)
		}
	}
	return routers
}

// slidTo is the SlidTo of the next memory. Both are dated by the calendar.
func (m Memory) slidTo(next Memory) uint32 {
	stood := m.SlidTo
	if next.Falls.Latest() == next.Epoch {
		stood = max(m.Lately(next.Epoch-m.Ahead), m.total())
	}
	if stood >= next.Falls.fresh(next.Epoch) {
		return 0
	}
	return stood
}
