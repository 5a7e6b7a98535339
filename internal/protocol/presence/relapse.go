package presence

import "tidepool.example/tidepool/internal/protocol/wire"

// Relapses lists the slots in which a router asked in vain after it had had that same winner, later than the history's first slots.
// A search for routers that had gone before the epoch was over by then.
func Relapses(own, measure *wire.History) (slots Slots) {
	var had wire.Tag
	for i := edgeSlots; i < len(own); i++ {
		if own[i] >= leastTag && sameWinner(own[i], measure[i]) {
			had = measure[i]
		} else if had != 0 && had == measure[i] {
			slots |= 1 << i
		}
	}
	return slots & DarkIn(own)
}
