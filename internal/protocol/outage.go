package protocol

import (
	"cmp"
	"slices"
	"time"
)

const (
	// outageSlots is how long a dark link is watched. The winners show a longer cut.
	outageSlots = 2 * slotsPerPass
	// aloneTries in a row all fail once in 70,000 times at 60% loss.
	aloneTries = 64
)

// outage is a peer that has gone dark. If the same process answers again, and was
// neither frozen nor merely slow, the network was cut between the two.
type outage struct {
	origin
	slot      slotID
	first     Instant // when the first ping that failed was sent
	confirmed Instant
	last      Instant // and the last that is known to have failed
	signed    Instant // when a packet of its first arrived all the same
	asked     Instant
	mine      bool // it was one of the node's own picks
	telling   bool // it needs no second to show a cut
	solitary  bool // every other link was dark too
}

// outages holds those that are not over yet, whether or not they are still links.
type outages struct {
	open        []outage
	solitude    solitude
	proved      slotID  // when one last ended that was not telling
	provedAt    Instant // and when any did
	queuedUntil Instant // until then the vigil allows for queues
}

// stalest is the outage that has gone longest without a ping, or nil if there is none. A cut is booked up to
// the moment of its proof, so the dead must not keep the living waiting.
func (all *outages) stalest() (stalest *outage) {
	for i := range all.open {
		if o := &all.open[i]; stalest == nil || o.asked < stalest.asked {
			stalest = o
		}
	}
	return stalest
}

// solitude is a time in which all links were dark and nobody else answered.
type solitude struct {
	from, until Instant // until is 0 while it lasts
	tries       int     // that went meanwhile to the links that it began with; those dark for longer say nothing of the loss
	knocks      int     // and to others
	proved      bool    // the node has shown that it was alone
	hadSleeper  bool    // a peer was frozen meanwhile, and so may have been on the node's side
}

func (s *solitude) lasts() bool { return s.tries > 0 && s.until == 0 }

func (s *solitude) since(t Instant) bool { return s.tries > 0 && (s.until == 0 || s.until > t) }

// between is how much of the solitude lies between an instant and now.
func (s *solitude) between(from, now Instant) time.Duration {
	if s.tries == 0 {
		return 0
	}
	return max(cmp.Or(s.until, now)-max(s.from, from), 0)
}

func (n *Node) latelySolitary() bool { return n.outages.solitude.since(n.now - n.schedule.part(16)) }

func (n *Node) outageOf(id NodeID) *outage {
	for i := range n.outages.open {
		if o := &n.outages.open[i]; o.id == id {
			return o
		}
	}
	return nil
}

// openOutages ends a check whose dark links have had all their pings.
func (n *Node) openOutages() {
	v := &n.vigil
	if !n.darkEnough() {
		return
	}
	solitary := len(v.dark) == v.tried
	if s := &n.outages.solitude; solitary && !s.lasts() {
		*s = solitude{from: v.began, tries: len(v.dark) * v.pings}
	}
	for _, peer := range v.dark {
		o := n.openOutage(peer, v.began)
		o.solitary = o.solitary || solitary // even if the peer has ended the link meanwhile
	}
	if !solitary {
		return
	}
	for i := range n.links {
		if o := n.outageOf(n.links[i].id); o != nil {
			o.solitary = true
		}
	}
}

func (n *Node) openOutage(peer origin, since Instant) *outage {
	if o := n.outageOf(peer.id); o != nil {
		return o
	}
	l := n.linkTo(peer.id)
	n.outages.open = appendBounded(n.outages.open, outage{
		origin: peer, slot: n.schedule.slotAt(n.meshAt(since)), first: since, confirmed: n.now, last: max(since, n.now-n.vigilTimeout()),
		mine: l != nil && l.mine, telling: n.telling(peer.id),
	}, maxLinks+ownLinks)
	return n.outageOf(peer.id)
}

// answered notes a reply from anyone.
func (n *Node) answered() {
	n.unanswered = 0
	if s := &n.outages.solitude; s.lasts() {
		s.until = n.now
		n.pingOutages(1)
	}
}

// asked notes a request that should get a reply.
func (n *Node) asked(to address) {
	n.unanswered++
	switch s := &n.outages.solitude; {
	case !s.lasts():
	case slices.ContainsFunc(n.outages.open, func(o outage) bool { return o.addr == to && o.first > s.from-n.schedule.part(16) }):
		s.tries++
	default:
		s.knocks++
	}
}

func (n *Node) pingOutage(o *outage, times int) {
	if n.now-o.asked > n.timeout() {
		o.last = max(o.last, o.asked)
	}
	o.asked = n.now
	for range times {
		n.pingAbout(o.addr, n.now-o.first)
	}
}

// pingOutages asks whether the dark peers are back, and reports whether there are any.
func (n *Node) pingOutages(times int) bool {
	for i := range n.outages.open {
		n.pingOutage(&n.outages.open[i], times)
	}
	return len(n.outages.open) > 0
}

// probeOutages runs with each check of the vigil, and with each round of a frugal one.
func (n *Node) probeOutages() {
	all := &n.outages
	all.open = slices.DeleteFunc(all.open, func(o outage) bool { return n.flood.slot-o.slot > outageSlots || n.flood.slot < o.slot-1 })
	switch {
	case len(all.open) == 0:
		all.open = nil
	case n.frugal():
		n.pingOutage(all.stalest(), 1)
	default:
		n.pingOutages(1)
	}
}

// noteSign follows up any packet from a dark peer.
func (n *Node) noteSign(from origin) {
	o := n.outageOf(from.id)
	switch {
	case o == nil:
	case o.addr != from.addr:
		n.closeOutage(from.id) // it had moved, and would know of a cut itself
		n.outages.solitude.tries = min(n.outages.solitude.tries, 1)
		n.answered()
	case o.signed == 0 || n.now-o.asked > n.timeout():
		o.signed = cmp.Or(o.signed, n.now)
		n.pingOutage(o, 2)
	}
}

// deaf reports whether a peer has been sending for a while, and still does not answer.
func (n *Node) deaf(id NodeID) bool {
	o := n.outageOf(id)
	return o != nil && o.signed != 0 && n.now-o.signed > 2*n.timeout()
}

func (n *Node) closeOutage(id NodeID) {
	n.outages.open = slices.DeleteFunc(n.outages.open, func(o outage) bool { return o.id == id })
}

// endOutage judges a dark peer's reply.
func (n *Node) endOutage(from origin, m *ping) {
	i := slices.IndexFunc(n.outages.open, func(o outage) bool { return o.id == from.id || o.addr == from.addr })
	sent := n.now - n.since(m.sent)
	if i < 0 || sent < n.outages.open[i].first-stampUnit {
		return
	}
	o := n.outages.open[i]
	n.closeOutage(o.id)
	if o.origin != from {
		return // it has been restarted, or has moved
	}
	n.relink(from, o.mine)
	slept := n.stalledSince(o.first) // if both did, that explains none of the time since
	frozen := n.fromFrozenUnits(m.frozen) - slept
	switch dark := min(o.last, sent) - o.first - slept; {
	case sent < o.confirmed-n.retryGap()/2 && n.now > o.confirmed:
		if !m.stalled { // a reply to one of the pings that seemed lost shows a queue
			n.outages.queuedUntil = n.now + time.Duration(n.schedule)
		}
	case m.stalled && (m.frozen == 0 || frozen >= min(dark*3/4, n.schedule.part(5))):
	default:
		n.proveCut(&o, m.solitary)
	}
	if next := n.outages.stalest(); next != nil && n.now-next.asked > n.timeout() {
		n.pingOutage(next, 1)
	}
}

// proveCut books an outage that nothing but a cut explains.
func (n *Node) proveCut(o *outage, peerSolitary bool) {
	second := n.flood.slot-n.outages.proved <= 1
	if !n.thrifty() || o.telling || second && !peerSolitary {
		n.outages.provedAt = n.now
	}
	if !o.telling {
		n.outages.proved = n.flood.slot
	}
	switch s := &n.outages.solitude; {
	case o.solitary && !peerSolitary && n.wasAlone(o): // two that had only each other may have met heavy loss
		s.proved = true
		n.history.markCut(o.slot, n.flood.slot, cutAlone)
	case o.solitary && s.proved && !s.hadSleeper && n.latelySolitary(): // the same cut, whose end this link was slow to show
	case o.solitary:
		n.history.markCut(o.slot, n.flood.slot, cutBriefly)
	case peerSolitary: // it answers for itself
	case o.telling || second:
		n.history.markCut(o.slot, n.flood.slot, cutWithOthers)
	}
}

// relink brings back a link that a cut has cost. Otherwise the sides would be left
// with few links between them, and a second cut along the same line could go unseen.
func (n *Node) relink(peer origin, mine bool) {
	if l := n.linkTo(peer.id); l != nil {
		l.watch = watch{} // or the tries that the cut has used up would lose it now
		return
	}
	if !n.hasRoomFor(peer.id) {
		return
	}
	l := n.addLink(peer)
	l.mine, l.bridgeUntil = mine, n.flood.slot+youngSlots
	n.found(peer)
	n.sendBeat(l, true)
	if n.shortOfLinks() < 0 {
		n.releaseOldest()
	}
}

// longAway is how long a node must have reached nobody to leave itself out. An overload
// can look like a shorter cut, and in a large mesh it costs nothing to be in doubt instead.
func (n *Node) longAway() time.Duration {
	if n.thrifty() {
		return n.schedule.part(3)
	}
	return n.schedule.part(6)
}

// wasAlone reports whether the cut that has just ended was of this node by itself:
// no heavy loss explains it, and nobody answered until the dark links did. In a small mesh even
// one other router on its side must count it, so it must have had the time to try them all.
func (n *Node) wasAlone(o *outage) bool {
	s := &n.outages.solitude
	away := s.until - max(s.from, o.first) + n.schedule.part(frugalPace.checks) // it takes up to that long to notice
	return s.tries >= aloneTries && (n.thrifty() || n.searchedAlone()) && !s.hadSleeper && !n.lossy() && away >= n.longAway() && n.now-s.until < 3*n.timeout()
}

// searchedAlone reports whether the node has tried each contact twice in its solitude.
func (n *Node) searchedAlone() bool { return n.outages.solitude.knocks >= 2*(len(n.contacts)-maxLinks) }

// noteSleeper takes a peer's word on how long it was lately frozen. Its silence then does not show that the node was alone.
func (n *Node) noteSleeper(frozen time.Duration) {
	if s := &n.outages.solitude; frozen >= n.schedule.part(16) && s.since(n.now-n.schedule.part(2)) {
		s.hadSleeper = true
		n.history.doubtAlone(n.schedule.slotAt(n.meshAt(s.from)), n.flood.slot)
	}
}
