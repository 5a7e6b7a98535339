package sampling

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A bridge is a link to a peer whose own links do not answer this router. It may be all that joins two groups, whose mixers cannot meet.
// Its ends find that out between passes, keep the link, and know how many routers depend on it. So nothing need cross it during a pass.

const (
	// A link is a bridge once bridgeSilences of the peer's links have been probed in vain, and none once a reply leaves under fewSilences.
	// Each reply of theirs halves that count, and each ask that the peer misses takes a round off it, so no rate of loss passes.
	fewSilences, bridgeSilences, mostSilences = leadingLinks + 1, 5 * leadingLinks, 10 * leadingLinks
	// A peer is asked up to trialAsks times in a slot, and what it has shown stands for bridgeSlots without a reply.
	trialAsks, bridgeSlots = 4, 3
	// A new bridge may be needed in the pass that is under way. hastyRounds leave time to try it, count the group and tell the other end.
	hastyRounds = 10
	mostTrials  = 16
	// The end of a bridge probes all of its contacts, at most once in censusSlots.
	censusSlots = 16 * meshtime.SlotsPerPass
	// The records or doubts of a group of up to fewBeyond are carried over.
	fewBeyond = 5
)

// Bridges tries a router's links. Its zero value is ready.
type Bridges struct {
	Heard Heard
	// Circle is what the last canvass showed the router: one circle, or else Strays.
	Circle wire.Circle
	trials []trial
	dueAt  time.Duration
	// triedUnlinked is set once TryUnlinked has begun a trial in this slot.
	triedUnlinked bool
	// The census that began at censusAt has uncounted contacts left to probe.
	censusAt  time.Duration
	uncounted int
	// told is the largest group that the far end of a bridge has spoken of, at toldAt.
	told   wire.Circle
	toldAt time.Duration
	// toldCircle is that end's Circle.
	toldCircle wire.Circle
}

type trial struct {
	wire.Peer
	// named are the peer's links that have not answered since it was last asked.
	named []wire.Address
	// nonce is that of the last ask, until it is answered.
	nonce uint64
	// asks are left in this slot, and unheard counts the slots since its last reply. After each of hasty replies it is asked again at once.
	asks, unheard, hasty, silences uint8
	// crossed is set once one of its links has answered, and missed once one has not.
	crossed, missed bool
	// few is set while the peer says that only a few are at its end.
	few bool
	// claimed is set once the peer has called the link a bridge, and circle is its Circle.
	claimed bool
	circle  wire.Circle
}

func (t *trial) bridge() bool { return t.silences >= bridgeSilences }

func (t *trial) over() bool { return t.crossed && t.silences < fewSilences }

// noteSilences ends the wait for the named links.
func (t *trial) noteSilences() {
	t.silences, t.missed, t.named = min(t.silences+uint8(len(t.named)), mostSilences), t.missed || len(t.named) > 0, nil
}

func (b *Bridges) find(id wire.NodeID) int {
	return slices.IndexFunc(b.trials, func(t trial) bool { return t.ID == id })
}

// Try begins the trial of a peer, and reports whether it has had none.
func (b *Bridges) Try(peer wire.Peer) bool {
	untried := b.find(peer.ID) < 0 && len(b.trials) < mostTrials
	if untried {
		b.trials = append(b.trials, trial{Peer: peer, asks: trialAsks})
	}
	return untried
}

// Retry is Try in haste, for a peer that has given new cause. It reports false in a mesh that has never been counted.
func (b *Bridges) Retry(s *Sampler, peer wire.Peer) bool {
	if s.side.Usual == 0 {
		return false
	}
	b.trials = slices.DeleteFunc(b.trials, func(t trial) bool { return t.ID == peer.ID && t.over() })
	b.Try(peer)
	if i := b.find(peer.ID); i >= 0 && !b.trials[i].bridge() {
		b.trials[i].asks, b.trials[i].hasty, b.dueAt = trialAsks, hastyRounds, 0
	}
	return true
}

// TryNow is Retry for a peer that has had no trial.
func (b *Bridges) TryNow(s *Sampler, peer wire.Peer) bool {
	return b.find(peer.ID) < 0 && b.Retry(s, peer)
}

// TryUnlinked is TryNow for a peer of another side for whose link there was no room. At a heal all replies are such, so it takes one in a slot.
func (b *Bridges) TryUnlinked(s *Sampler, peer wire.Peer) {
	b.triedUnlinked = b.triedUnlinked || b.TryNow(s, peer)
}

// Reopen forgets which links were no bridges, since paths have failed.
func (b *Bridges) Reopen() {
	b.trials = slices.DeleteFunc(b.trials, func(t trial) bool { return t.over() })
}

// BeginSlot has each trial that is not over go on.
func (b *Bridges) BeginSlot(s *Sampler, linked func(wire.NodeID) bool) {
	b.triedUnlinked = false
	b.trials = slices.DeleteFunc(b.trials, func(t trial) bool {
		return !t.over() && t.unheard >= bridgeSlots || !t.bridge() && !linked(t.ID)
	})
	if len(b.trials) == 0 {
		b.trials = nil
		return
	}
	slot := s.env.Schedule.SlotLength()
	b.dueAt = s.env.Now + slot/4 + s.env.Within(slot/4) // after the flood, which shows the peer which of its links work
	for i := range b.trials {
		t := &b.trials[i]
		if t.asks = 0; !t.over() {
			t.asks, t.unheard = trialAsks, t.unheard+1
		}
		if t.hasty = 0; !t.bridge() {
			t.hasty = hastyRounds
		}
	}
}

// Step sends the probes that are due.
func (b *Bridges) Step(s *Sampler) {
	e := s.env
	b.Heard.Step(s)
	if b.uncounted == 0 && !slices.ContainsFunc(b.trials, func(t trial) bool { return t.asks > 0 }) || e.Congested() || e.Rationed() || !e.Every(&b.dueAt, 2*e.Hop()) {
		return
	}
	for i := range b.trials {
		if t := &b.trials[i]; t.asks > 0 {
			b.ask(s, t)
		}
	}
	for sent := 0; b.uncounted > 0 && sent < largestBatch; {
		if b.uncounted--; b.uncounted < s.Count() && s.contacts.all[b.uncounted].silences() < goneAfter {
			s.probeAside(s.contacts.address(b.uncounted), 0)
			sent++
		}
	}
}

func (b *Bridges) ask(s *Sampler, t *trial) {
	if t.noteSilences(); t.over() {
		t.asks = 0
		return
	}
	if t.nonce != 0 {
		t.silences -= min(t.silences, leadingLinks)
	}
	e, ask := s.env, wire.Probe{Want: leadingLinks}
	if t.asks--; t.bridge() {
		if b.censusAt == 0 || e.Now > b.censusAt+censusSlots*e.Schedule.SlotLength() {
			b.censusAt, b.uncounted = e.Now, s.Count()
		}
		ask.Group, ask.Few = b.own(s), s.amongFew()
	}
	if t.bridge() || t.claimed {
		ask.Circle = b.Circle
	}
	t.nonce = s.sendAside(t.Addr, -1, ask)
}

// OnWelcome takes any reply to a probe, and reports whether the link to its sender may be a bridge.
// It takes the contacts out of a reply to a trial. They would make both ends pass for confined, and neither would stand in as mixer.
func (b *Bridges) OnWelcome(s *Sampler, from wire.Peer, m *wire.Welcome) (keep bool) {
	for i := range b.trials {
		t := &b.trials[i]
		if at := slices.Index(t.named, from.Addr); at >= 0 {
			t.named, t.silences, t.crossed = slices.Delete(t.named, at, at+1), t.silences/2, true
		}
		if t.ID != from.ID || t.nonce != m.Nonce || len(m.Contacts) == 0 {
			continue
		}
		if t.named, t.nonce, t.asks, t.unheard, m.Contacts = linksIn(m), 0, 0, 0, nil; t.hasty > 0 {
			t.asks, t.hasty = trialAsks, t.hasty-1
		}
		if len(t.named) < leadingLinks { // no group is beyond it, and one link may be silent for reasons of its own
			t.named, t.silences, t.crossed = nil, t.silences/2, true
		}
		for _, link := range t.named {
			s.sendAside(link, -1, wire.Probe{})
		}
		keep = t.silences >= leadingLinks
	}
	return keep
}

// OnProbe takes the word of a bridge's other end.
func (b *Bridges) OnProbe(s *Sampler, from wire.Peer, m *wire.Probe) {
	claimed := m.Group.Routers() > 0
	if !claimed && m.Circle == 0 {
		return
	}
	if claimed && b.Retry(s, from) {
		if b.toldCircle = m.Circle; m.Group >= b.far(s) {
			b.told, b.toldAt = m.Group, s.env.Now
		}
	}
	if i := b.find(from.ID); i >= 0 {
		t := &b.trials[i]
		if t.circle = m.Circle; claimed {
			t.claimed, t.few = true, m.Few
		}
	}
}

// shares reports whether the last canvass showed both ends one circle, and nobody outside it.
func (b *Bridges) shares(far wire.Circle) bool {
	return far == b.Circle && far != 0 && far != wire.Strays
}

func (b *Bridges) far(s *Sampler) wire.Circle {
	if s.env.Now > b.toldAt+bridgeSlots*s.env.Schedule.SlotLength() {
		return 0
	}
	return b.told
}

// own is the group that the router is in. It is the router alone unless that is over a few, under two thirds of the mesh, and closed:
// a router that merely reaches few finds no peer whose links all answer it.
func (b *Bridges) own(s *Sampler) wire.Circle {
	live := s.Live()
	closed := slices.ContainsFunc(b.trials, func(t trial) bool { return t.over() && !t.missed && len(t.named) == 0 })
	if !closed || b.uncounted > 0 || 3*live > 2*s.Count() || live <= fewBeyond {
		return wire.GroupOf(1)
	}
	return wire.GroupOf(live * max(s.side.Usual, s.capacity()) / s.capacity()) // a table that does not hold the mesh is a sample of it
}

func (s *Sampler) amongFew() bool { return s.Count()-s.Unanswering() <= fewBeyond }

// Group is the largest that depends on a bridge of this router's. ok is unset if there is none.
// Nobody depends on a bridge to a few, or the rest would refuse for as long as a third of the mesh is away.
func (b *Bridges) Group(s *Sampler) (group wire.Circle, ok bool) {
	group = b.far(s)
	counted := group == 0 || b.shares(b.toldCircle)
	for i := range b.trials {
		if t := &b.trials[i]; t.bridge() && !t.few {
			group, counted = max(group, b.own(s)), counted && b.shares(t.circle)
		}
	}
	if counted {
		group = group.AsCounted()
	}
	return group, group.Routers() > 1 && !s.amongFew()
}
