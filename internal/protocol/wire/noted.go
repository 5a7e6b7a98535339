package wire

// Noted says that a mixer keeps a router's doubt. It goes back the way that the doubt came.
type Noted struct {
	Epoch
	// Basis is the mixer's.
	Basis uint32
	// For is the router, unless that is the receiver.
	For Peer
}

func (m *Noted) code(c *codec) {
	fixed(c, &m.Epoch, 2)
	fixed(c, &m.Basis, 4)
	m.For.code(c)
}
