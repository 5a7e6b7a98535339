package mixing

import "time"

// A receipt which says that two executors lack the record starts its router's vigil, of six packets a round. If a full queue has dropped
// the copies, all of the mixer's routers send those into that queue, where one more copy would do. So it waits for executors that are there.

// It does so for laggardHops, but no later than the laggardTime-th part of an epoch into the pass, which is well before the routers' last word.
const laggardHops, laggardTime = 6, 20

// receiptDue is when a record that only a majority has gets its receipt.
func (m *Mixer) receiptDue(c *client) time.Duration {
	e, h := m.env, &m.own
	due := c.heldAt + receiptHops*e.Hop()
	if h.lagging(c.index)&h.answered&^h.voted == 0 {
		return due
	}
	return max(due, min(c.heldAt+laggardHops*e.Hop(), e.Clock.Instant(m.start())+e.Schedule.Part(laggardTime)))
}
