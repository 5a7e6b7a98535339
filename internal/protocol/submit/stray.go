package submit

import "tidepool.example/tidepool/internal/protocol/wire"

func (c *Client) lacksFamily() bool { return len(c.family.executors) < wire.MaxExecutors }

// Stray reports whether the router has no mixer that would keep a doubt, and by which basis it is covered. Either none has
// answered it, or its own has not acknowledged the record, and is outrun by others that have converged.
func (c *Client) Stray(outrun bool) (basis uint32, stray bool) {
	return c.own.Basis, c.own.Standing == Covered && (c.doubt.earnest && c.Mixer.ID == 0 || outrun && c.family.ack != kept)
}

// Homeless reports whether the router has neither a mixer with four executors, nor the acknowledgement or the verdict of another.
func (c *Client) Homeless() bool {
	return c.lacksFamily() && c.family.ack != kept && c.family.ack != out
}

// Basis is that by which the router is sure to be covered, or 0.
func (c *Client) Basis() uint32 { return c.own.Basis }

// Relay sends another router's doubt to a mixer. That one relies on a last word, so it is always paid for.
func (c *Client) Relay(mixer wire.Address, m *wire.Doubt) {
	if m.Ask {
		c.sendDoubt(mixer, m, c.doubtCopies(m))
		return
	}
	for range c.doubtCopies(m) {
		c.env.Send(mixer, m)
	}
}

// SendOn sends a doubt or a canvass to a link, for others. It is paid for, but not owed: in an overload hardly any router has a mixer.
func (c *Client) SendOn(link wire.Address, m wire.InPass) {
	doubt, ok := m.(*wire.Doubt)
	if !ok {
		doubt = &wire.Doubt{} // which is one datagram too
	}
	for range c.doubtCopies(doubt) {
		c.env.GrantMore(datagrams(&doubt.Record))
		c.env.Send(link, m)
	}
}

// VainTries counts the rounds beyond those that a first mixer gets, while none has granted a reservation.
func (c *Client) VainTries() int {
	if c.Mixer.ID != 0 {
		return 0
	}
	return max(c.round-reserveTries, 0)
}
