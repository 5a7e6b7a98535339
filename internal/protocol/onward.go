package protocol

import (
	"bytes"
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router without a mixer may be all that joins others to the mesh, so no doubt and no canvass may end with it.
// It sends each on to all of its links, and so does every other such router, until they come to one that has a mixer.

const (
	// Beyond mostOnward it only says that there are countless. So no word need travel further than that, however long a chain is.
	mostOnward = 16
	// Each goes out in onwardRounds, onwardHops apart.
	onwardRounds, onwardHops = 3, 3
)

// errand is a message to be sent on.
type errand struct {
	// about is the doubted router, or the circle.
	about   uint64
	message wire.InPass
	rounds  uint8
	dueAt   Instant
}

// errands are those of one pass.
type errands []errand

func (all errands) find(about uint64) int {
	return slices.IndexFunc(all, func(e errand) bool { return e.about == about })
}

func (all errands) lack(about uint64) bool { return len(all) <= mostOnward && all.find(about) < 0 }

// addDoubt takes the doubt of a router that has found no family, or a last word, or the withdrawal of either.
func (all *errands) addDoubt(m *wire.Doubt) {
	about := uint64(m.Record.Name)
	if i := all.find(about); m.Withdrawn && i >= 0 {
		if old, ok := (*all)[i].message.(*wire.Doubt); ok && !old.Withdrawn {
			old.Withdrawn, old.Record.Entry, (*all)[i].rounds = true, nil, 0
		}
	} else if (m.Stray || m.Ask) && !m.Silent && all.lack(about) {
		d := wire.Doubt{Epoch: m.Epoch, Withdrawn: m.Withdrawn, Stray: true, Invited: m.Invited, History: m.History, Revision: m.Revision, Record: m.Record}
		d.Record.Entry = bytes.Clone(d.Record.Entry)
		*all = append(*all, errand{about: about, message: &d})
	}
}

func (all *errands) addCanvass(m *wire.Canvass) {
	if all.lack(uint64(m.Circle)) {
		*all = append(*all, errand{about: uint64(m.Circle), message: &wire.Canvass{Head: m.Head, Circle: m.Circle, Leg: wire.ToLink}})
	}
}

// comesAfterAHeal reports whether a canvass is another side's, and the router's own has already answered.
// No mixer of this side would reply to it, so every router would send it on, which a large mesh cannot afford.
func (n *Node) comesAfterAHeal(p *pass, m *wire.Canvass) bool {
	basis := p.client.Basis()
	answered := n.sampler.SamplesMesh() && basis != 0 && EpochID(n.memory.Epoch) >= p.epoch
	return answered && !m.Circle.AnyBasis() && !n.presence.Call(p.epoch, basis, 0).Agrees(&m.Head)
}

// deadEnd reports whether what the router is given may reach no mixer that would speak for it.
func (p *pass) deadEnd() bool {
	if p.mixer != nil {
		if _, keeps := p.mixer.KeepsDoubts(); keeps && !p.mixer.Lone() || p.mixer.Over() {
			return false
		}
		return p.client.Homeless() || p.mixer.Forsaken()
	}
	return p.client.Homeless() || p.relaying.bypassed && p.carrier.Valid() // it may reach no executor but by way of a carrier
}

// goesUnheard reports whether a canvass may have ended with the router, since its mixer has said nothing to it. One of the two may have a new address.
func (n *Node) goesUnheard(p *pass, e *errand) bool {
	m, ok := e.message.(*wire.Canvass)
	return ok && m.Circle.Mixes() && m.Circle != p.circles.own && p.circles.replyBy != 0 && n.env.Due(p.circles.replyBy)
}

func (n *Node) runErrands(p *pass) {
	if len(p.errands) == mostOnward+1 {
		p.errands = append(p.errands, errand{message: n.presence.Call(p.epoch, p.client.Basis(), wire.Countless)})
	}
	for i := range p.errands {
		e := &p.errands[i]
		// One that it has begun is finished, so that a withdrawal follows its doubt.
		if e.rounds == onwardRounds || e.dueAt == 0 && (!p.deadEnd() && !n.goesUnheard(p, e) || n.presence.Overrun(p.epoch)) || !n.env.Due(e.dueAt) {
			continue
		}
		if !n.env.MayRetry() {
			n.env.Due(n.env.RetryAt())
			return
		}
		n.env.Every(&e.dueAt, onwardHops*n.env.Patience())
		e.rounds++
		for link := range n.presence.Links {
			p.client.SendOn(link.Addr, e.message)
		}
	}
}
