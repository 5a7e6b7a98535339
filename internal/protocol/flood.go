package protocol

import (
	"math"
	"slices"
	"time"
)

// label is the lowest rank that a node has heard of in a slot.
type label uint64

const (
	noLabel label = math.MaxUint64
	// The top bits of a rank mark a node that should lead only if no better one can.
	unproven  label = 1 << 62 // it has not run for the whole epoch
	blemished label = 1 << 61 // it has been cut off or frozen in it
	hidden    label = 1 << 60 // no stranger has reached it
	luck            = hidden - 1
	// electionSlot is the slot of each four in which ranks are drawn afresh.
	electionSlot = 2
	peakUnits    = 4096
	// unknownSize stands in for the mesh's size before the first result.
	unknownSize = 1 << 16
)

// flood is the state of the current slot. The lowest rank spreads over the
// links, and each link is confirmed alive on the way. Lower ranks start sooner,
// so one flood usually covers the mesh before a second begins, and a link
// carries one beat each way.
type flood struct {
	slot      slotID
	start     Instant
	rank      label
	label     label
	candidacy Instant // when to start a flood if none has come
	exploreAt Instant
	heard     bool
	explored  bool
	recalled  bool
	bridged   bool
}

type beat struct {
	slot      uint16
	label     label
	questions uint16 // a digest of the revisions that the sender holds
	result    uint8  // the newest epoch whose result it can pass on
	slowest   uint8  // the sender's slowest recent reply, in peakUnits of an epoch
	hasResult bool
	ask       bool // reply at once
	wanted    bool // the sender wants this link
	dialable  bool
}

func (m *beat) code(c *codec) {
	code16(c, &m.slot)
	code64(c, &m.label)
	code16(c, &m.questions)
	codeByte(c, &m.result)
	codeByte(c, &m.slowest)
	codeFlags(c, &m.hasResult, &m.ask, &m.wanted, &m.dialable)
}

// floodTimeout is when a node that has heard nothing asks its links.
func (n *Node) floodTimeout() time.Duration {
	return min(max(n.schedule.part(40), 6*n.timeout()), n.schedule.part(24))
}

func (n *Node) beginSlot(slot slotID) {
	old, won := n.flood, n.elected() || len(n.links) == 0 && n.search.exhausted
	n.closeSlot()
	f := flood{slot: slot, start: n.instant(n.schedule.slotStart(slot)), rank: old.rank, label: noLabel}
	// The last winner starts at once; the others stand in if it does not.
	wait := n.floodTimeout()
	if slot%slotsPerPass == electionSlot || slot != old.slot+1 {
		f.rank, wait = n.drawRank(slot), 0
		n.contacts.grow()
	}
	f.candidacy = f.start + wait + n.candidacyDelay(f.rank)
	if won && f.rank == old.rank {
		f.candidacy = f.start
	}
	// The slot's second half is free of floods, but in one slot of four a pass starts there.
	f.exploreAt = f.start + n.schedule.part(24) + time.Duration(n.rand.Int64N(int64(n.schedule.part(16))))
	n.flood = f
	for i := len(n.links) - 1; i >= 0; i-- {
		l := &n.links[i]
		if !l.theirs && !n.wants(l) {
			n.dropLink(l.origin)
			continue
		}
		l.label, l.heard, l.revised = noLabel, false, false
		l.watch.due = max(f.start, n.now) + n.floodTimeout()
	}
	n.steerClock()
	n.refreshQuestions()
}

// drawRank favours nodes whose history can be the measure of the next epoch.
func (n *Node) drawRank(slot slotID) label {
	rank, next := label(n.rand.Uint64())&luck, slot.epoch()+1
	if !n.ranThrough(next) {
		rank |= unproven
	}
	if !n.steady(next) {
		rank |= blemished
	}
	if !n.dialable {
		rank |= hidden
	}
	return rank
}

// candidacyDelay doubles the number of candidates with each step of delay,
// starting from about one in four meshes of the last known size.
func (n *Node) candidacyDelay(rank label) time.Duration {
	size := float64(n.size)
	if size == 0 {
		size = unknownSize
	}
	place := float64(rank&luck) / float64(luck) * size * 4
	step := max(n.rtt.mean, n.schedule.part(1000))
	if rank > luck {
		place = max(place, 1) * 16
	}
	_, doublings := math.Frexp(max(place, 0.5))
	return min(step*time.Duration(doublings), n.schedule.part(24))
}

// elected reports whether the node's rank has won the slot so far, and not just for want of hearing another.
func (n *Node) elected() bool {
	rank := n.flood.rank
	return n.flood.label == rank && slices.ContainsFunc(n.links, func(l link) bool { return l.label == rank })
}

func (n *Node) stepFlood() {
	f := &n.flood
	if f.label == noLabel && n.reached(f.candidacy) {
		n.lowerLabel(f.rank)
	}
	for i := len(n.links) - 1; i >= 0; i-- {
		l := &n.links[i]
		if l.heard && l.label <= f.label {
			continue
		}
		switch n.poll(&l.watch, linkPatience) {
		case retry:
			n.sendBeat(l, true)
			n.asked(l.addr)
			if l.watch.tries == calmTries+1 {
				n.hurryVigil(0) // before the link is given up, and the cut with it
			}
		case silent:
			n.loseLink(l.id)
		case waiting:
		}
	}
	if !f.explored && n.reached(f.exploreAt) {
		f.explored = true
		n.explore()
	}
}

func (n *Node) lowerLabel(to label) {
	n.flood.label = to
	for i := range n.links {
		n.sendBeat(&n.links[i], false)
	}
}

func (n *Node) sendBeat(l *link, ask bool) {
	m := beat{
		slot: uint16(n.flood.slot), label: n.flood.label, questions: n.questions,
		slowest: uint8(min(n.rtt.peak/n.schedule.part(peakUnits), math.MaxUint8)),
		ask:     ask, wanted: n.wants(l), dialable: n.dialable,
	}
	if o := n.newestShared(); o != nil {
		m.result, m.hasResult = uint8(o.epoch), true
	}
	n.send(l.addr, kindBeat, m.code)
	if l.watch.tries == 0 {
		l.watch = n.rest(n.timeout())
	}
}

func (n *Node) onBeat(from origin, m *beat) {
	f := &n.flood
	if m.slot == uint16(f.slot+1) && n.instant(n.schedule.slotStart(f.slot+1))-n.now < n.schedule.part(32) {
		n.beginSlot(f.slot + 1) // the peer's clock is a little ahead
	}
	if !n.hasRoomFor(from.id) {
		n.dropLink(from)
		return
	}
	l := n.addLink(from)
	n.noteRetries(l)
	l.addr, l.theirs, l.dialable = from.addr, m.wanted, m.dialable
	l.watch = n.rest(n.timeout())
	f.heard = true
	// A slow peer's neighbours must be patient too, and theirs a little.
	n.rtt.peak = max(n.rtt.peak, time.Duration(m.slowest)*n.schedule.part(peakUnits)*3/4)
	before := f.label
	switch m.slot {
	case uint16(f.slot):
		l.heard, l.label = true, min(l.label, m.label)
		n.hearLabel(m.label)
		// Across a one-way cut this side hears the other's label, and must not end the slot with it.
		if m.label == f.label && m.label != noLabel && m.label > 0 && n.deaf(from.id) && n.now-f.start < n.schedule.part(10) {
			n.lowerLabel(m.label - 1)
		}
	case uint16(f.slot - 1):
	default:
		l.watch = n.rest(n.schedule.part(16))
		n.compareClocks()
	}
	if m.ask && f.label == before {
		n.sendBeat(l, false)
	}
	// A flood that arrives spares the vigil a ping. A peer that has to ask may not be hearing this node.
	if m.ask && before != noLabel {
		n.hurryVigil(n.timeout())
	} else if n.vigil.round == 0 && before == noLabel && f.label != noLabel {
		n.restVigil()
	}
	if m.questions != n.questions && !l.revised {
		l.revised = true
		n.sendRevisions(l.addr)
	}
	if m.hasResult {
		n.considerPull(l.addr, m.result)
	}
}

func (n *Node) hearLabel(heard label) {
	f := &n.flood
	if heard >= f.label {
		return
	}
	// A rank that came late in the slot might reach only some nodes before it ends.
	if n.now-f.start < n.schedule.part(12) {
		heard = min(heard, f.rank)
	}
	n.lowerLabel(heard)
}

// noteRetries tracks how often a live link needs many tries, as a sign of heavy loss.
func (n *Node) noteRetries(l *link) {
	if l.heard {
		return
	}
	hard := float32(0)
	if l.watch.tries > 1 {
		hard = 1
	}
	n.retryRate += (hard - n.retryRate) / 16
}
