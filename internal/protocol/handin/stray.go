package handin

// Stray reports whether the router has had to raise a doubt because no mixer has answered it, and by which basis it is covered.
func (c *Client) Stray() (basis uint32, stray bool) {
	return c.basis, c.basis != 0 && c.failed && c.Mixer.ID == 0
}
