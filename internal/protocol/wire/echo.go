package wire

// Echo tests the line of the router that begins it, which gets it back as a Reply.
type Echo struct {
	Slot  uint16
	Reply bool
}

func (m *Echo) code(c *codec) {
	fixed(c, &m.Slot, 2)
	flags(c, &m.Reply)
}
