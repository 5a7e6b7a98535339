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
