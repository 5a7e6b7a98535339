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
	// to has the address at which via sees that router.
	to   wire.Peer
	via  wire.Address
	pass uint16
}

func (d detour) leadsTo(p wire.Peer) bool {
	return d.to.ID == p.ID || p.ID == wire.Anyone && d.to.Addr == p.Addr
}

// ReplyVia has the messages of a pass go to a router the way that its own have come.
func (e *Env) ReplyVia(to wire.Peer, via wire.Address, pass uint16) {
	others := slices.DeleteFunc(e.ways, func(d detour) bool { return d.leadsTo(to) })
	e.ways = slices.Insert(others[:min(len(others), mostDetours-1)], 0, detour{to, via, pass})
}

// sendRound sends a second copy of a message by its detour, if it has one.
func (e *Env) sendRound(to wire.Peer, m wire.InPass) {
	way := detour{to: to}
	if i := slices.IndexFunc(e.ways, func(d detour) bool { return d.leadsTo(to) && d.pass == m.Pass() }); i >= 0 {
		way = e.ways[i]
	} else if m.Kind() == wire.KindReserve {
		way.via = e.Carrier
	}
	if way.via.Valid() && way.via != to.Addr {
		wire.Encode(m, func(payload []byte) { e.Carry(wire.Peer{Addr: way.via}, &wire.Carried{Peer: way.to, Payload: payload}) })
	}
}

// Carry sends one leg of a detour. It is paid for, as the hand-in itself is.
func (e *Env) Carry(to wire.Peer, m *wire.Carried) {
	e.GrantMore(wire.Datagrams(len(m.Payload)))
	e.SendTo(to, m)
}
