package env

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// The parts of a pass remember their peers by address, and much of what they send is not acknowledged.
// So a message of a pass that goes to where a router was also goes to where that router is now.

// mostMoves are kept at a time. The oldest gives way.
const mostMoves = 32

type moves struct {
	// addresses holds where each sender was last heard, in the two passes that are under way.
	addresses [2]passAddresses
	moved     []move
}

type passAddresses struct {
	pass uint16
	of   map[wire.NodeID]wire.Address
}

type move struct {
	from wire.Address
	to   wire.Peer
	pass uint16
}

// HeardInPass notes where a message of a pass has come from, and reports whether that address is a new one of its sender.
func (e *Env) HeardInPass(pass uint16, from wire.Peer) (moved bool) {
	known := &e.addresses[pass%2]
	if known.of == nil || known.pass != pass {
		*known = passAddresses{pass, map[wire.NodeID]wire.Address{}}
	}
	before, heard := known.of[from.ID]
	if before == from.Addr {
		return false
	}
	if known.of[from.ID] = from.Addr; !heard {
		return false
	}
	back := slices.ContainsFunc(e.moved, func(m move) bool { return m.pass == pass && m.to.ID == from.ID && m.from == from.Addr })
	e.Follow(pass, before, from)
	return !back
}

// Follow has a pass's messages for an address go to the router that has left it, too.
func (e *Env) Follow(pass uint16, from wire.Address, to wire.Peer) {
	others := slices.DeleteFunc(e.moved, func(m move) bool { return m.to.ID == to.ID && m.pass == pass && m.from == from })
	for i := range others {
		if others[i].to.ID == to.ID {
			others[i].to = to
		}
	}
	e.moved = slices.Insert(others[:min(len(others), mostMoves-1)], 0, move{from, to, pass})
}

// sendAfter sends those copies. Each is sealed for its router, so it reaches nobody that the first could not.
func (e *Env) sendAfter(to wire.Peer, message wire.InPass) {
	for _, m := range e.moved {
		if m.pass == message.Pass() && m.from == to.Addr && m.to.Addr != to.Addr && (to.ID == wire.Anyone || to.ID == m.to.ID) {
			e.split(message, func(payload []byte) { e.out.Send(m.to.Addr.AddrPort(), m.to.ID, payload) })
		}
	}
}
