package overlay

import (
	"slices"
	"unique"

	"tidepool.example/tidepool/internal/engine/wire"
)

// maxCargo leaves room for a Carry around the longest message, with an IPv6 peer for each carrier.
const maxCargo = wire.MaxBody - 16 - 27*wire.MaxCarriers

// Route is a router, and the carriers that take messages to it and back, if any. Equal routes are ==.
type Route struct {
	wire.Peer
	via unique.Handle[carriers]
	// seeks is as in wire.Carry.
	seeks bool
}

type carriers struct {
	count int
	peers [wire.MaxCarriers]wire.Peer
}

// Direct is the route to a peer without a carrier.
func Direct(p wire.Peer) Route { return Route{Peer: p} }

// Through is the route to a peer by way of some carriers, the nearest first. Any beyond wire.MaxCarriers are left out.
func Through(p wire.Peer, via ...wire.Peer) Route {
	if len(via) == 0 {
		return Direct(p)
	}
	var c carriers
	c.count = copy(c.peers[:], via)
	return Route{Peer: p, via: unique.Make(c)}
}

// Carried reports whether the route has a carrier.
func (r Route) Carried() bool { return r.via != unique.Handle[carriers]{} }

func (r Route) carriers() []wire.Peer {
	if !r.Carried() {
		return nil
	}
	c := r.via.Value()
	return c.peers[:c.count]
}

// seeking is the route for a packet that has yet to prove it.
func (r Route) seeking() Route {
	r.seeks = true
	return r
}

// dispatch sends a Carry on its first leg.
func (n *Net) dispatch(to Route, p wire.Pass, cargo []byte) {
	legs := append(to.carriers(), to.Peer)
	n.Send(Direct(legs[0]), p, &wire.Carry{Seeks: to.seeks, Ahead: legs[1:], Cargo: cargo})
}

// carry takes a Carry one leg, or opens it.
func (n *Net) carry(from Route, p wire.Pass, m *wire.Carry) (Delivery, bool) {
	if from.Carried() || len(m.Cargo) > maxCargo {
		n.Malformed++
		return Delivery{}, false
	}
	if !m.Seeks && len(m.Behind) > 0 {
		n.noteTrunk(from.Peer)
	}
	behind := append(slices.Clip(m.Behind), from.Peer)
	if len(m.Ahead) > 0 {
		job := errand{behind: behind, target: m.Ahead[0], pass: p, cargo: m.Cargo, at: n.env.Now}
		last := m.Seeks && len(m.Ahead) == 1
		earlier := n.earlier(job)
		if !last || earlier == nil || len(behind) <= len(earlier.behind) {
			n.Send(Direct(job.target), p, &wire.Carry{Seeks: m.Seeks, Behind: behind, Ahead: m.Ahead[1:], Cargo: m.Cargo})
		}
		if last && earlier == nil {
			n.takeErrand(job)
		}
		return Delivery{}, false
	}
	slices.Reverse(behind[1:])
	back := Through(behind[0], behind[1:]...)
	if m.Seeks {
		n.dispatch(back, p, nil)
		if n.isCopy(back.ID, m.Cargo) {
			return Delivery{}, false
		}
	} else {
		n.prove(back)
	}
	if len(m.Cargo) == 0 {
		return Delivery{}, false
	}
	return n.open(back, m.Cargo)
}
