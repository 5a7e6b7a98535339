package handin

// Routers behind one queue all miss their receipts at once, and their retries would keep it full for the rest of the pass.
// So a crowded router waits for what it has sent. If that was lost after all, it still has its last word.

// A crowded router slows down with jamPings unanswered, and stops probing its line with twice as many.
const jamPings = 2

func (c *Client) jammed() bool { return c.crowded && c.pinged-c.welcomed >= jamPings }

func (c *Client) hasPingedEnough() bool {
	return c.crowded && (c.pinged-c.welcomed >= 2*jamPings || c.pinged > 2*pongs)
}

func (c *Client) withdrawRounds() uint8 {
	if c.crowded {
		return 1
	}
	return withdrawRounds
}

// joinerRounds of copies go to a mixer that seems to have no pass.
const joinerRounds = 2

// amongJoiners reports whether a joiner has tried enough, since its side's winner is young too. No mixer there has a pass,
// so none replies, and after a power cut every router would retry at once. The last word still goes out.
func (c *Client) amongJoiners(p Parts) bool {
	if !c.Joining || c.Unproven || c.rounds < joinerRounds {
		return false
	}
	_, measured := p.Presence.Measure(c.epoch)
	return !measured && p.Presence.Shared(c.epoch.LastSlot()-1) != 0
}
