package wire

// Carried is a message of a pass that a link takes between a router and a mixer who cannot reach each other.
type Carried struct {
	// Peer is the receiver's address on the way to the link, and the sender with its ID from there on.
	Peer    Peer
	Payload []byte
}

func (m *Carried) code(c *codec) {
	fixed(c, &m.Peer.ID, 8)
	m.Peer.Addr.code(c)
	blob(c, &m.Payload)
}
