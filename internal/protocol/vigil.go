package protocol

import (
	"slices"
	"time"
)

// rescueKnocks go to contacts when nearly all links are dark.
const rescueKnocks = 8

// vigil watches for cuts that are too short to change a winner, since several of
// them can add up to more than an epoch may cover. Between floods it pings one
// link at a time. If that fails it pings all, and those that stay dark become outages.
type vigil struct {
	due    Instant
	began  Instant
	frugal bool // as the node was when the last check ended
	hasty  bool // this is the one check in hastyChecks
	round  uint8
	target NodeID
	dark   []origin // links that have not answered, of so many tried
	tried  int
	pings  int // to each of them
}

// restVigil ends a check and sets the time of the next.
func (n *Node) restVigil() {
	n.vigil = vigil{frugal: n.thrifty() || n.strained()}
	n.vigil.due = n.now + n.schedule.part(n.pace().checks)
	n.vigil.hasty = n.frugal() && n.rand.IntN(hastyChecks) == 0
	n.restTaps(n.now)
}

// hurryVigil brings the next check forward.
func (n *Node) hurryVigil(in time.Duration) {
	if v := &n.vigil; v.round == 0 {
		v.due = min(v.due, n.now+in)
	}
}

func (n *Node) stepVigil() {
	v := &n.vigil
	if !n.reached(v.due) {
		return
	}
	pace := n.pace()
	v.round++
	v.due = n.now + n.vigilTimeout()
	if v.round == 1 || n.frugal() { // a frugal check may hang for half an epoch, and a cut is booked until it is proved
		n.probeOutages()
	}
	switch {
	case v.round == 1:
		n.startCheck()
	case v.round <= pace.toOne:
		if l := n.linkTo(v.target); l != nil {
			n.ping(l.addr)
		}
	case v.round == pace.toOne+1:
		n.widenCheck()
	case v.round <= pace.toOne+1+pace.bursts:
		if n.frugal() && v.round == pace.toOne+2 && len(v.dark) >= max(v.tried-1, 2) {
			n.rescue()
		}
		n.pingDark(n.burst())
	default:
		n.openOutages()
		n.endDarkCheck()
	}
	n.wake(v.due)
}

func (n *Node) startCheck() {
	lit := n.appendLit(make([]origin, 0, maxLinks+ownLinks)) // stays on the stack
	if len(lit) == 0 {
		n.endDarkCheck()
		return
	}
	peer := lit[n.rand.IntN(len(lit))]
	n.vigil.target, n.vigil.began = peer.id, n.now
	n.taps.due = n.now + n.tapGap()
	n.ping(peer.addr)
}

// hearCheck takes a reply to a ping. One sent before the check began says nothing of the present.
func (n *Node) hearCheck(from NodeID, sent stamp) {
	v := &n.vigil
	if v.round == 0 || !n.notBefore(sent, v.began) {
		return
	}
	v.dark = slices.DeleteFunc(v.dark, func(o origin) bool { return o.id == from })
	if from == v.target {
		n.notePing(0)
		n.restVigil()
	}
}

// appendLit appends the links that are not known to be dark already.
func (n *Node) appendLit(lit []origin) []origin {
	for i := range n.links {
		if l := &n.links[i]; n.outageOf(l.id) == nil {
			lit = append(lit, l.origin)
		}
	}
	return lit
}

func (n *Node) widenCheck() {
	v := &n.vigil
	v.dark, v.target = n.appendLit(make([]origin, 0, len(n.links))), 0
	v.tried = len(v.dark)
	n.notePing(1)
	n.pingDark(n.pace().toAll)
}

// endDarkCheck ends a check that got no answer from some links. A frugal node rescues itself only once, at the first burst.
func (n *Node) endDarkCheck() {
	if s := &n.outages.solitude; !n.frugal() && s.lasts() {
		if len(n.links) > 0 || n.search.exhausted { // or it would spend the ration that the search is waiting for
			n.rescue()
		}
		// A search begins only when links are given up, which may be too late for the node to prove itself alone.
		if n.now-s.from >= n.schedule.part(16) && !n.searchedAlone() && n.affordKnocks(len(n.contacts)) {
			n.probeContacts(len(n.contacts))
		}
	}
	n.restVigil()
}

// rescue looks for this side's flood while the links are dark. Giving up on them first would take too long for the slot.
func (n *Node) rescue() {
	if len(n.contacts) > 0 && n.affordKnocks(rescueKnocks) {
		for range rescueKnocks {
			n.knock(n.contacts[n.rand.IntN(len(n.contacts))].addr, knockToRescue)
		}
	}
}

// darkEnough reports whether the dark links may be a cut. In a large mesh any cut
// takes two links of many a node, or a bridge, and one alone is ordinary churn.
func (n *Node) darkEnough() bool {
	v := &n.vigil
	return len(v.dark) >= 2 || len(v.dark) == 1 && (v.tried == 1 || n.telling(v.dark[0].id))
}

// telling reports whether an outage of one link shows a cut by itself.
func (n *Node) telling(id NodeID) bool {
	l := n.linkTo(id)
	return !n.frugal() || l != nil && l.bridgeUntil > n.flood.slot+youngSlots
}

// pingDark pings the links that have not answered, and ends the check if they are too few to be a cut.
func (n *Node) pingDark(times int) {
	v := &n.vigil
	if !n.darkEnough() {
		n.restVigil()
		return
	}
	v.pings += times
	for _, o := range v.dark {
		for range times {
			n.ping(o.addr)
		}
	}
}
