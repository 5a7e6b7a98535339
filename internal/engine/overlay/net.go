// Package overlay gets messages to other routers, and knows how well that is going: contacts, reach, round trips and the budget for retries.
package overlay

import (
	"bytes"
	"net/netip"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

// Sender transmits one datagram, and does not keep the payload. A receiver of 0 is whoever is at the address.
type Sender interface {
	Send(to netip.AddrPort, receiver wire.ID, payload []byte)
}

// Delivery is a message that has come, with the way back.
type Delivery struct {
	From    Route
	Pass    wire.Pass
	Message wire.Message
}

// Net is one router's end of the network.
type Net struct {
	Line
	Reach
	Contacts
	// Malformed counts the payloads that were dropped as that.
	Malformed uint64
	// Largest is the most routers that the mesh is known to have had.
	Largest uint32

	env       *env.Env
	out       Sender
	own       []Delivery // what the router has sent to itself
	assembler Assembler
	ways      ways
	helpers   helpers
}

// New is the Net of a process that starts now.
func New(e *env.Env, out Sender) *Net {
	return &Net{Line: newLine(e), Reach: Reach{env: e}, Contacts: Contacts{env: e}, env: e, out: out, ways: ways{repeated: firstGuess}, helpers: helpers{sweptAt: env.LongAgo, wantedAt: env.LongAgo}}
}

// Send transmits a message of any size about a pass. One to the router itself is kept for Own, and must not be changed.
func (n *Net) Send(to Route, p wire.Pass, m wire.Message) {
	if to.ID == n.env.ID {
		n.own = append(n.own, Delivery{to, p, m})
		return
	}
	if !to.Addr.Valid() {
		return
	}
	withPayload(p, m, func(payload []byte) {
		if to.Carried() { // each leg cuts it up anew
			n.dispatch(to, p, payload)
			return
		}
		if len(payload) <= wire.MaxPayload {
			n.Transmit(to.Peer, payload)
			return
		}
		unanswered := n.unanswered
		for _, f := range fragments(payload, n.env.Rand) {
			n.unanswered = unanswered // they ask for one reply, so they are one sign of a dead line
			withPayload(p, &f, func(part []byte) { n.Transmit(to.Peer, part) })
		}
	})
}

// Tell is Send for a message that is about no pass.
func (n *Net) Tell(to Route, m wire.Message) { n.Send(to, n.env.Current(), m) }

// Transmit sends one datagram as it is.
func (n *Net) Transmit(to wire.Peer, payload []byte) {
	n.noteDialled(to.Addr)
	n.noteSent()
	n.out.Send(to.Addr.AddrPort(), to.ID, payload)
}

// Own returns the next message that the router has sent to itself.
func (n *Net) Own() (d Delivery, ok bool) {
	if len(n.own) == 0 {
		n.own = nil
		return d, false
	}
	d, n.own = n.own[0], n.own[1:]
	return d, true
}

// Hear notes that an authentic datagram has come.
func (n *Net) Hear(from wire.Peer) {
	n.noteHeard()
	n.assembler.Forget(n.env.Now - n.env.Period - n.env.Blur())
	if n.noteCaller(from.Addr); n.Few() {
		n.Learn(wire.Contact{Addr: from.Addr})
	}
	n.noteHelper(from)
}

// Receive reads a payload. It returns false if that is all that there is to do with it.
func (n *Net) Receive(from netip.AddrPort, sender wire.ID, payload []byte) (Delivery, bool) {
	return n.open(Direct(wire.Peer{Addr: shared.AddressOf(from), ID: sender}), bytes.Clone(payload))
}

func (n *Net) open(from Route, payload []byte) (Delivery, bool) {
	message, p := wire.Decode(payload, n.env.Current())
	switch message.(type) {
	case *wire.Carry, *wire.Fragment: // they may only be passing through
	default:
		if n.ways.last = from; !from.Carried() {
			n.prove(from)
		}
	}
	switch m := message.(type) {
	case nil:
		if !wire.Later(payload) {
			n.Malformed++
		}
	case *wire.Fragment:
		if whole := n.assembler.Add(from.ID, m, n.env.Now); whole != nil {
			return n.open(from, whole)
		}
	case *wire.Carry:
		return n.carry(from, p, m)
	case *wire.Knock:
		if m.Door.Addr.Valid() {
			n.Tell(Direct(m.Door), &wire.Knock{})
		}
	case *wire.WantContacts:
		reply := &wire.Contacts{List: n.offer(m.Kin)}
		if !from.Carried() {
			reply.Seen = from.Addr
		}
		n.Tell(from, reply)
	case *wire.Contacts:
		n.Learn(m.List...)
		n.noteSeen(m.Seen)
	default:
		return Delivery{from, p, message}, true
	}
	return Delivery{}, false
}
