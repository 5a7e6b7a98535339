package wire

// Carried is a message of a pass that a link takes between a router and a mixer who cannot reach each other.
type Carried struct {
	// Relayed is unset on the way to the link, and Peer is the receiver, or Anyone at an address. From there on Peer is the sender.
	Relayed bool
	Peer    Peer
	Payload []byte
}

func (m *Carried) code(c *codec) {
	flags(c, &m.Relayed)
	m.Peer.code(c)
	blob(c, &m.Payload)
}
