package overlay

import "tidepool.example/tidepool/internal/engine/wire"

// mostCarriers have one payload in turn. Each hands it to at most one more, so that bounds its cost, loops included.
const mostCarriers = 5

// carry takes a payload one leg.
func (n *Net) carry(from Route, p wire.Pass, m *wire.Carry) (Delivery, bool) {
	if from.Carried() || len(m.Cargo) == 0 || len(m.Cargo) > maxCargo {
		n.Malformed++
		return Delivery{}, false
	}
	origin, carriers := from, uint8(1)
	if m.Handed != nil {
		origin, carriers = Route{m.Handed.Origin, from.Peer}, min(m.Handed.Carriers, mostCarriers)+1
	}
	switch {
	case origin.ID == n.env.ID:
	case m.Delivered && m.Other.ID != n.env.ID:
		return n.open(Route{m.Other, from.Peer}, m.Cargo)
	case !m.Delivered && m.Other.ID == n.env.ID:
		return n.open(origin, m.Cargo)
	case !m.Delivered && m.Other.Addr.Valid():
		if origin.Carried() { // the reply has to find the way back
			n.wayTo(origin.Peer).Route = origin
		}
		n.forward(m.Other, p, &wire.Carry{Other: origin.Peer, Delivered: true, Cargo: m.Cargo})
		if next := n.onward(m.Other.ID); carriers < mostCarriers && next.ID != from.ID && next.ID != origin.ID && next.ID != m.Other.ID {
			n.forward(next, p, &wire.Carry{Other: m.Other, Cargo: m.Cargo, Handed: &wire.Handed{Origin: origin.Peer, Carriers: carriers}})
		}
	}
	return Delivery{}, false
}

func (n *Net) forward(to wire.Peer, p wire.Pass, m *wire.Carry) {
	if !to.Addr.Valid() {
		return
	}
	withPayload(p, m, func(payload []byte) {
		if len(payload) <= wire.MaxPayload { // the longest cargo has no room for a second carrier
			n.Transmit(to, payload)
		}
	})
}

// onward is the carrier that this router needs itself, if any: for one router, or else for the last that it could not reach.
func (n *Net) onward(to wire.ID) (via wire.Peer) {
	if at := n.ways.index(to); at >= 0 && n.ways.list[at].Carried() {
		return n.ways.list[at].Via
	}
	if n.env.Since(n.ways.provenAt) < 2*n.env.Period {
		return n.ways.proven
	}
	return via
}
