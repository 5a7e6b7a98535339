package handin

import (
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A line that is slow and loses packets too has no time to try one thing after another, and must send many copies at once.
// On one that is only slow, copies would lengthen the queue. Beats do not tell the two apart, but a queue lets every reply through in the end.

const (
	// Each pass's counts weigh lossMemory as much in the next.
	lossMemory = 0.75
	// A line is taken to lose packets if over leastLost requests, and lostShare of all, have had no reply. At 2% loss that is one line in 400.
	leastLost, lostShare = 1.8, 0.33
)

// loss counts what becomes of the requests for a reservation. Only those to the mixer that granted one tell, since the others may be gone.
type loss struct {
	asked, replied []wire.Address
	// sent and lost sum up the earlier passes.
	sent, lost float32
	// lateness counts the replies to probes that have taken over E/15, less those that have not.
	lateness float32
	// before is the last pass's Client, until this one has read it.
	before *Client
	// hasty is set while many copies are sent at once.
	hasty bool
}

func (c *Client) sendCounted(e *env.Env, to wire.Address, m *wire.Reserve) {
	if m.Questions, m.Remote = c.Questions, c.Remote; c.send(e, wire.Peer{Addr: to}, m) {
		c.asked = append(c.asked, to)
	}
}

func count(addresses []wire.Address, one wire.Address) (n float32) {
	for _, a := range addresses {
		if a == one {
			n++
		}
	}
	return n
}

// poor reports whether the line holds packets for over E/30, which is a blur.
func (c *Client) poor(p Parts) bool { return p.Presence.Holds() || c.lateness > 0 }

// noteLoss decides how many copies to send. By E/30 after the pass's start, a line that is in no blur has had a reply unless it loses packets.
func (c *Client) noteLoss(p Parts) {
	if b := c.before; b != nil {
		c.lateness += b.lateness * lossMemory
		sent := count(b.asked, b.Mixer.Addr)
		c.sent, c.lost, c.before = lossMemory*b.sent+sent, lossMemory*b.lost+max(sent-count(b.replied, b.Mixer.Addr), 0), nil
	}
	losing := c.lost > max(leastLost, lostShare*c.sent) || c.record != nil && c.overdue(p.Env)
	ownQueue := (c.tight || p.Env.Congested()) && p.Presence.Fault() != "" && !p.Presence.Recovering(c.epoch) && !p.Presence.Thronged()
	c.hasty = losing && ownQueue && !c.poor(p)
	c.lossy = c.hasty || p.Presence.Lossy()
}
