package handin

import (
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A line that is slow and loses packets too has no time to try one thing after another, and must send many copies at once.
// On one that is only slow, copies would lengthen the queue. Beats do not tell the two apart, but a queue lets every reply through in the end.

// lossyPasses is for how long the loss of one pass's requests is remembered.
const lossyPasses = 4

// loss counts what becomes of one pass's requests for a reservation.
type loss struct {
	requests, replies int
	// before is the last pass's, until this one has read it.
	before *loss
	// passes is for how many more the line counts as lossy.
	passes uint8
	// hasty is set while many copies are sent at once.
	hasty bool
}

func (l *loss) sendCounted(e *env.Env, to wire.Address, m *wire.Reserve) {
	if e.Send(to, m) {
		l.requests++
	}
}

// heavy reports whether a third of the requests, and more than one, have had no reply.
func (l *loss) heavy() bool { return l.requests-l.replies >= max(2, (l.requests+2)/3) }

// noteLoss decides how many copies to send. A line that is in no blur has answered by the pass's start unless it loses packets, and again by E/30 after it.
func (c *Client) noteLoss(p Parts) {
	if before := c.before; before != nil {
		if c.before, c.passes = nil, max(before.passes, 1)-1; before.heavy() {
			c.passes = lossyPasses
		}
	}
	losing := c.passes > 0 || c.record != nil && (c.heavy() || c.overdue(p.Env))
	c.hasty = losing && (c.tight || p.Env.Congested()) && !p.Presence.Recovering(c.epoch) && !p.Presence.Holds()
	c.lossy = c.hasty || p.Presence.Lossy()
}
