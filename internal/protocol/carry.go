package protocol

import "tidepool.example/tidepool/internal/protocol/wire"

// A link can stand in as mixer only if it reaches the other mixers. Failing that, it carries the hand-in to its own.

// chooseCarrier is called in each slot. After a cut or an overload many find no mixer once, and more packets would not help them.
func (n *Node) chooseCarrier() {
	last := &n.passes[(n.coming().epoch+1)%2]
	_, stray := last.client.Stray(false)
	if n.env.Carrier = (wire.Address{}); last.carried || stray && !n.presence.Queued() && !n.presence.LatelyThinned() {
		n.env.Carrier = n.presence.RandomLink()
	}
}

func (n *Node) onCarried(from wire.Peer, m *wire.Carried) {
	if m.Peer.ID == 0 {
		n.env.Carry(m.Peer.Addr, from, m.Payload)
		return
	}
	message, ok := wire.Decode(m.Payload).(wire.InPass)
	if !ok || m.Peer.ID == n.env.ID {
		return
	}
	p := &n.passes[message.Pass()%2]
	mixer := p.client.Mixer
	n.env.ReplyVia(m.Peer.Addr, from.Addr, message.Pass())
	n.onInPass(m.Peer, message)
	p.carried = p.carried || p.client.Mixer != mixer
}
