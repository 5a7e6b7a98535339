package protocol

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A doubt goes from its router over a link to that link's mixer, whose acknowledgement comes back the same way.

// relaying is what a router knows of the doubts that it has passed on.
type relaying struct {
	// executors are those of its mixer.
	executors wire.Executors
	// notedBy is when that mixer should have acknowledged one, or 0 if it has.
	notedBy Instant
	// bypassed is set once the executors have been given one.
	bypassed bool
	told     relayed
}

func (p *pass) onReservation(from wire.Peer, m *wire.Reservation) {
	if p.client.OnReservation(from, m); m.Granted && from.ID == p.client.Mixer.ID {
		p.relaying.executors = m.Executors
	}
}

func (n *Node) onDoubt(p *pass, from wire.Peer, m *wire.Doubt) {
	if p.errands.addDoubt(m); p.mixer == nil {
		n.bypassMixer(p, *m)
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

// bypassMixer gives the executors their copies of a doubt if the mixer has let one go unnoted. It may have crashed or moved since its receipt.
// They acknowledge nothing, so the doubted router goes on to its other links.
func (n *Node) bypassMixer(p *pass, m wire.Doubt) {
	r := &p.relaying
	switch {
	case m.Relayed || m.Silent:
	case m.Ask && r.notedBy == 0:
		r.notedBy = n.env.Now + n.env.Patience()
	case m.Ask && n.env.Now >= r.notedBy && !n.presence.Overrun(p.epoch), m.Withdrawn && r.bypassed:
		r.bypassed, m.Relayed, m.Copy, m.Ask = true, true, true, false
		for _, executor := range r.executors {
			p.client.SendOn(executor, &m)
		}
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
		for _, to := range p.relaying.told.route(m, mixer) {
			p.client.Relay(to, m)
		}
	}
}

// mostRelayed bounds the routers whose doubts' ways are remembered.
const mostRelayed = 64

// relayed holds the mixers to which each router's doubt has been passed on. The speaker changes during a pass, and a withdrawal must reach them all.
type relayed map[NodeID][]wire.Address

// route returns the mixers that are to get a doubt or a withdrawal.
func (r *relayed) route(m *wire.Doubt, speaker wire.Address) []wire.Address {
	told := (*r)[m.Record.Name]
	switch {
	case m.Withdrawn && len(told) > 0:
		return told
	case m.Withdrawn || !speaker.Valid() || slices.Contains(told, speaker) || len(*r) == mostRelayed:
	case *r == nil:
		*r = relayed{m.Record.Name: {speaker}}
	default:
		(*r)[m.Record.Name] = append(told, speaker)
	}
	return []wire.Address{speaker}
}

func (n *Node) onNoted(p *pass, m *wire.Noted) {
	if m.For.Addr.Valid() {
		p.relaying.notedBy = 0
		n.sendNoted(m.For, &wire.Noted{Epoch: m.Epoch, Basis: m.Basis})
	} else {
		p.client.OnNoted(m)
	}
}

func (n *Node) sendNoted(to wire.Peer, m *wire.Noted) {
	n.env.GrantMore(1)
	n.env.SendOwedTo(to, m)
}
