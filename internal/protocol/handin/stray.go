package handin

// Stray reports whether the router has no mixer that would keep a doubt, and by which basis it is covered. Either none has
// answered it, or its own has given no receipt, and is outrun by others that have converged.
func (c *Client) Stray(outrun bool) (basis uint32, stray bool) {
	return c.basis, c.basis != 0 && (c.failed && c.Mixer.ID == 0 || outrun && !c.kept)
}
