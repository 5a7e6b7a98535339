package handin

import (
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Stray reports whether the router has no mixer that would keep a doubt, and by which basis it is covered. Either none has
// answered it, or its own has given no receipt, and is outrun by others that have converged.
func (c *Client) Stray(outrun bool) (basis uint32, stray bool) {
	return c.basis, c.basis != 0 && (c.failed && c.Mixer.ID == 0 || outrun && !c.kept)
}

// Homeless reports whether the router has neither a mixer with four executors, nor the receipt or the verdict of another.
func (c *Client) Homeless() bool { return c.lacksFamily() && !c.kept && !c.out }

// Basis is that by which the router is sure to be covered, or 0.
func (c *Client) Basis() uint32 { return c.basis }

// SendOn sends a doubt or a canvass for others. It is paid for, but within the rations: in an overload hardly any router has a mixer.
func (c *Client) SendOn(e *env.Env, link wire.Address, m wire.InPass) {
	doubt, ok := m.(*wire.Doubt)
	if !ok {
		doubt = &wire.Doubt{} // which is one datagram too
	}
	for range c.Copies(doubt) {
		e.GrantMore(datagrams(&doubt.Record))
		e.Send(link, m)
	}
}

// VainTries counts the requests beyond those that a first mixer gets, while none has granted one.
func (c *Client) VainTries() int {
	if c.Mixer.ID != 0 {
		return 0
	}
	return max(int(c.reserves)-reserveTries, 0)
}
