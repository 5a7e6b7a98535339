package scope

import (
	"slices"
	"time"
)

// What a census shows of the ids that were refused before it.

// amidRefusals is the memory of a side that fell to under half in a refused id, though new routers have made up the number since. Otherwise it is m, but for a lone router's.
func (m Memory) amidRefusals(c Census, length time.Duration) Memory {
	young := m.youngIn(c)
	if young == 0 || c.Epoch <= m.Epoch+2 || m.Minority() {
		return m
	}
	// Whoever has a lone router's memory has met that router, or one that has. So they were all one side, which is short of one.
	if m.total() == 1 && m.Usual == 0 && young == c.Count {
		m.Joining = young
		return m
	}
	// The count was at its lowest just before some of the young were first counted.
	for _, due := range append(m.youngDue(c), c.Epoch) {
		low := Census{Epoch: due - 1, Count: c.Count - young + c.yetToLeave(due-1), Unproved: c.Unproved, News: c.News}
		if c.Floor.Epoch <= m.Epoch {
			low.Count = max(low.Count, c.Floor.Routers)
		}
		if is := m.after(low, length); is.Minority() {
			return is
		}
		if young--; young == 0 {
			break
		}
	}
	return m
}

// youngIn counts the routers of a census that are younger than the last answer. None of those can be counted within an epoch of it.
func (m Memory) youngIn(c Census) uint32 {
	young := min(c.Count, c.Newcomers-min(c.Newcomers, m.Newcomers))
	// Those that missed the last answer cannot know that it had them.
	for _, start := range c.Moves {
		if start.Starts && start.Unsure && start.From <= m.Epoch {
			young -= min(young, 1)
		}
	}
	return young
}

// youngDue lists in order the refused ids that would first have counted those of the young that have told their start.
func (m Memory) youngDue(c Census) (dates []int64) {
	for _, start := range c.Moves {
		if start.Starts && start.Unsure && start.From > m.Epoch && start.From+2 < c.Epoch {
			dates = append(dates, start.From+2)
		}
	}
	slices.Sort(dates)
	return dates
}

// yetToLeave counts the routers that a date would have counted, and that have since left politely and not started again.
func (n News) yetToLeave(date int64) (routers uint32) {
	for _, l := range n.Moves {
		again := func(other Move) bool { return other.Tag == l.Tag && other.Until == 0 }
		if l.From+2 <= date && date < l.Until && !slices.ContainsFunc(n.Moves, again) {
			routers++
		}
	}
	return routers
}
