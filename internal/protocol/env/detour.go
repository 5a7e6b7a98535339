package env

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// mostDetours are kept at a time. The oldest gives way.
const mostDetours = 32

type detours struct {
	// Carrier is the link that takes this router's requests for a reservation to whichever mixer, if any.
	Carrier wire.Address
	ways    []detour
}

type detour struct {
	to, via wire.Address
	pass    uint16
}

// ReplyVia has the messages of a pass go to a router the way that its own have come.
func (e *Env) ReplyVia(to, via wire.Address, pass uint16) {
	others := slices.DeleteFunc(e.ways, func(d detour) bool { return d.to == to })
	e.ways = slices.Insert(others[:min(len(others), mostDetours-1)], 0, detour{to, via, pass})
}

// sendRound sends a second copy of a message by its detour, if it has one.
func (e *Env) sendRound(to wire.Address, message wire.Message) {
	m, ok := message.(wire.InPass)
	if !ok {
		return
	}
	var via wire.Address
	if i := slices.IndexFunc(e.ways, func(d detour) bool { return d.to == to && d.pass == m.Pass() }); i >= 0 {
		via = e.ways[i].via
	} else if message.Kind() == wire.KindReserve {
		via = e.Carrier
	}
	if via.Valid() && via != to {
		wire.Encode(message, func(payload []byte) { e.Carry(via, wire.Peer{Addr: to}, payload) })
	}
}

// Carry sends one leg of a detour. It is paid for, as the hand-in itself is.
func (e *Env) Carry(to wire.Address, peer wire.Peer, payload []byte) {
	e.GrantMore(wire.Datagrams(len(payload)))
	e.Send(to, &wire.Carried{Peer: peer, Payload: payload})
}
