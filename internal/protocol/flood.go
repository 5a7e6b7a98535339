package protocol

import (
	"math"
	"slices"
	"time"
)

// rank is a node's lot in a flood. The lowest that a node has heard of in a slot is its winner.
type rank uint64

const (
	noWinner rank = math.MaxUint64
	// The top bits of a rank mark a node that should lead only if no better one can.
	unproven  rank = 1 << 62 // it has not run for the whole epoch
	blemished rank = 1 << 61 // it has been cut off or frozen in it
	hidden    rank = 1 << 60 // no stranger has reached it
	luck           = hidden - 1
	// pristine is set in every rank that is drawn. A winner without it was altered at a one-way cut.
	pristine rank = 1
	// electionSlot is the slot of each four in which ranks are drawn afresh.
	electionSlot = 2
	// maxAlterations in a slot tell apart the sides of as many one-way cuts in a row.
	maxAlterations = 3
	peakUnits      = 4096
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
	rank      rank
	winner    rank
	candidacy Instant // when to start a flood if none has come
	exploreAt Instant
	altered   rank // the winner that this node last made up, of so many
	alters    uint8
	heard     bool
	explored  bool
	recalled  bool
	bridged   bool
}

type beat struct {
	slot      uint16
	winner    rank
	questions uint16 // a digest of the revisions that the sender holds
	result    uint8  // the newest epoch whose result it can pass on
	slowest   uint8  // the sender's slowest recent reply, in peakUnits of an epoch
	hasResult bool
	ask       bool // reply at once
	wanted    bool // the sender wants this link
	dialable  bool
	member    bool // the sender has a stake
	// departures are for the receiver to keep, in case the sender fails.
	departures departures
}

func (m *beat) code(c *codec) {
	code16(c, &m.slot)
	code64(c, &m.winner)
	code16(c, &m.questions)
	codeByte(c, &m.result)
	codeByte(c, &m.slowest)
	codeFlags(c, &m.hasResult, &m.ask, &m.wanted, &m.dialable, &m.member)
	if c.more(len(m.departures) > 0) {
		m.departures.code(c)
	}
}

// floodTimeout is when a node that has heard nothing asks its links.
func (n *Node) floodTimeout() time.Duration {
	return min(max(n.schedule.part(40), 6*n.timeout()), n.schedule.part(24))
}

func (n *Node) beginSlot(slot slotID) {
	old, won := n.flood, n.elected() || len(n.links) == 0 && n.search.exhausted
	n.closeSlot()
	n.relaxPeak()
	f := flood{slot: slot, start: n.instant(n.schedule.slotStart(slot)), rank: old.rank, winner: noWinner}
	// The last winner starts at once; the others stand in if it does not.
	wait := n.floodTimeout()
	if slot%slotsPerPass == electionSlot || slot != old.slot+1 {
		f.rank, wait = n.drawRank(slot), 0
		n.contacts.grow()
	} else if next := (slot + electionSlot).epoch(); slot%slotsPerPass != electionSlot-1 && n.history.blemished(next) {
		f.rank |= blemished // a cut may be proved after the draw, and a leader that was away puts all others in doubt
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
		l.winner, l.heard, l.revised = noWinner, false, false
		l.watch.due = max(f.start, n.now) + n.floodTimeout()
	}
	n.steerClock()
	n.refreshQuestions()
	n.reviewDepartures()
}

// drawRank favours nodes whose history can be the measure of the next epoch.
func (n *Node) drawRank(slot slotID) rank {
	lot, next := rank(n.rand.Uint64())&luck|pristine, slot.epoch()+1
	if !n.ranThrough(next) {
		lot |= unproven
	}
	if !n.steady(next) {
		lot |= blemished
	}
	if !n.dialable {
		lot |= hidden
	}
	return lot
}

// candidacyDelay doubles the number of candidates with each step of delay,
// starting from about one in four meshes of the last known size.
func (n *Node) candidacyDelay(lot rank) time.Duration {
	size := float64(n.size)
	if size == 0 {
		size = unknownSize
	}
	place := float64(lot&luck) / float64(luck) * size * 4
	step := max(n.rtt.mean, n.schedule.part(1000))
	if lot > luck {
		place = max(place, 1) * 16
	}
	_, doublings := math.Frexp(max(place, 0.5))
	return min(step*time.Duration(doublings), n.schedule.part(24))
}

// elected reports whether the node's rank has won the slot so far, and not just for want of hearing another.
func (n *Node) elected() bool {
	own := n.flood.rank
	return n.flood.winner == own && slices.ContainsFunc(n.links, func(l link) bool { return l.winner == own })
}

func (n *Node) stepFlood() {
	f := &n.flood
	if f.winner == noWinner && n.reached(f.candidacy) {
		n.lowerWinner(f.rank)
	}
	for i := len(n.links) - 1; i >= 0; i-- {
		l := &n.links[i]
		if l.heard && l.winner <= f.winner {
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

func (n *Node) lowerWinner(to rank) {
	n.flood.winner = to
	for i := range n.links {
		n.sendBeat(&n.links[i], false)
	}
}

func (n *Node) sendBeat(l *link, ask bool) {
	m := beat{
		slot: uint16(n.flood.slot), winner: n.flood.winner, questions: n.questions,
		slowest: uint8(min(n.rtt.peak/n.schedule.part(peakUnits), math.MaxUint8)),
		ask:     ask, wanted: n.wants(l), dialable: n.dialable, member: n.tenure != tenureNone,
		departures: n.bequest(l),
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
	l.addr, l.theirs, l.dialable, l.member = from.addr, m.wanted, m.dialable, l.member || m.member
	l.watch, l.departures = n.rest(n.timeout()), m.departures
	f.heard = true
	// A slow peer's neighbours must be patient too, and theirs a little.
	n.rtt.peak = max(n.rtt.peak, time.Duration(m.slowest)*n.schedule.part(peakUnits)*3/4)
	before := f.winner
	switch m.slot {
	case uint16(f.slot):
		l.heard, l.winner = true, min(l.winner, m.winner)
		n.hearWinner(m.winner)
		// Across a one-way cut this side hears the other's winner, and must not end the slot with it.
		if m.winner == f.winner && m.winner != noWinner && n.deaf(from.id) && n.now-f.start < n.schedule.part(10) {
			n.alterWinner()
		}
	case uint16(f.slot - 1):
	default:
		l.watch = n.rest(n.schedule.part(16))
		n.compareClocks()
	}
	if m.ask && f.winner == before {
		n.sendBeat(l, false)
	}
	// A flood that arrives spares the vigil a ping. A peer that has to ask may not be hearing this node.
	if m.ask && before != noWinner {
		n.hurryVigil(n.timeout())
	} else if n.vigil.round == 0 && before == noWinner && f.winner != noWinner {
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

func (n *Node) hearWinner(heard rank) {
	f := &n.flood
	if heard >= f.winner {
		return
	}
	// A rank that came late in the slot might reach only some nodes before it ends.
	if n.now-f.start < n.schedule.part(12) {
		heard = min(heard, f.rank)
	}
	n.lowerWinner(heard)
}

// alterWinner replaces a winner that came across a one-way cut with one that the far side cannot have. In a small mesh it
// is drawn by chance, since two sides may hear the same third. In a large one so many rival floods would be too costly.
func (n *Node) alterWinner() {
	f := &n.flood
	switch {
	case n.thrifty():
		n.hearWinner(f.winner &^ pristine)
	case f.alters < maxAlterations && f.winner != f.altered: // a peer that echoes it hears this node after all
		f.alters++
		f.altered = (f.winner - min(f.winner, 1+rank(n.rand.Uint32()))) &^ pristine
		n.hearWinner(f.altered)
	}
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
