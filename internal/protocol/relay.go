package protocol

import "tidepool.example/tidepool/internal/protocol/wire"

// A doubt goes from its router over a link to that link's mixer, whose acknowledgement comes back the same way.

func (n *Node) onDoubt(p *pass, from wire.Peer, m *wire.Doubt) {
	if p.errands.addDoubt(m); p.mixer == nil {
		n.relay(p, from, m, p.speaker(from.Addr))
		return
	}
	asks, router := m.Ask, wire.Peer{ID: m.Record.Name, Addr: m.From}
	basis, keeps := p.mixer.KeepsDoubts()
	if asks && !keeps {
		n.relay(p, from, m, p.mixer.Any(from.Addr))
	}
	m.Ask = false
	if p.mixer.Receive(from, m); asks && keeps {
		n.sendNoted(from, &wire.Noted{Epoch: m.Epoch, Basis: basis, For: router})
	}
}

// speaker is the mixer that gets what a router passes on for a peer. If an executor has its record, its own may be out of reach.
func (p *pass) speaker(peer wire.Address) wire.Address {
	if holder := p.client.Holder(); holder.ID != 0 && holder.Addr != peer {
		return holder.Addr
	}
	return p.hintFor(peer).Addr
}

// relay passes a router's doubt on to a mixer, unless it was meant for this node as one.
func (n *Node) relay(p *pass, from wire.Peer, m *wire.Doubt, mixer wire.Address) {
	if !m.Relayed {
		m.Relayed, m.From, p.circles.entrusted = true, from.Addr, p.circles.entrusted || !m.Early && !m.Withdrawn && !m.Silent
		p.client.Relay(mixer, m)
	}
}

func (n *Node) onNoted(p *pass, m *wire.Noted) {
	if m.For.Addr.Valid() {
		n.sendNoted(m.For, &wire.Noted{Epoch: m.Epoch, Basis: m.Basis})
	} else {
		p.client.OnNoted(m)
	}
}

func (n *Node) sendNoted(to wire.Peer, m *wire.Noted) {
	n.env.GrantMore(1)
	n.env.SendOwedTo(to, m)
}
