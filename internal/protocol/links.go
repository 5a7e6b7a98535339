package protocol

import "slices"

const (
	// ownLinks is how many links a node picks for itself; as many on average pick
	// it. With three random picks each, a side falls apart less than once in 10^10.
	ownLinks = 3
	// maxLinks bounds a node's traffic. A full node declines further links.
	maxLinks = 14
	// bridgeSlots is how long a link that joined two sides is kept, while their contacts mingle.
	bridgeSlots = 128
)

// link is a two-way tie to a peer. It lasts while either end wants it and answers.
type link struct {
	origin
	watch       watch
	winner      rank    // the lowest the peer has sent in this slot
	bridgeUntil slotID  // wanted until then, beyond ownLinks
	mine        bool    // this node picked it
	theirs      bool    // the peer wants it
	heard       bool    // in this slot
	dialable    bool    // strangers can reach the peer
	member      bool    // the peer has a stake, by its word or by a result
	placed      passTag // the last pass in which it had a place
	next        passTag // the pass after the last result, if that gave it a stake
	badge       Badge   // if the peer has said
	revised     bool    // revisions were sent to it in this slot
	// departures are what the peer has left with this node.
	departures departures
}

func (n *Node) linkTo(id NodeID) *link {
	for i := range n.links {
		if n.links[i].id == id {
			return &n.links[i]
		}
	}
	return nil
}

func (n *Node) linkAt(a address) *link {
	for i := range n.links {
		if n.links[i].addr == a {
			return &n.links[i]
		}
	}
	return nil
}

func (n *Node) wants(l *link) bool { return l.mine || l.bridgeUntil > n.flood.slot }

// shortOfLinks is how many more links the node should pick.
func (n *Node) shortOfLinks() int {
	short := ownLinks
	for i := range n.links {
		if n.links[i].mine {
			short--
		}
	}
	return short
}

// addLink returns the link to a peer, making it if need be, or nil if there is no room.
func (n *Node) addLink(peer origin) *link {
	if l := n.linkTo(peer.id); l != nil {
		return l
	}
	// Room is held back for the node's own picks.
	if len(n.links) >= maxLinks+ownLinks {
		return nil
	}
	n.joined = true
	n.search.sawStranger()
	n.links = append(n.links, link{origin: peer, winner: noWinner})
	n.pass.meet(peer)
	return &n.links[len(n.links)-1]
}

func (n *Node) hasRoomFor(id NodeID) bool { return len(n.links) < maxLinks || n.linkTo(id) != nil }

func (n *Node) removeLink(id NodeID) {
	i := slices.IndexFunc(n.links, func(l link) bool { return l.id == id })
	if i < 0 {
		return
	}
	if n.links[i].mine || len(n.links) == 1 {
		n.search = search{narrow: (n.search.exhausted || n.search.narrow && !n.settled()) && len(n.contacts) > searchBatch}
	}
	n.links = slices.Delete(n.links, i, i+1)
}

// loseLink drops a link whose peer has fallen silent.
func (n *Node) loseLink(id NodeID) {
	l := n.linkTo(id)
	if l == nil {
		return
	}
	n.remember(lostPeer{origin: l.origin, slot: n.flood.slot, stake: float32(n.memberStake()), missed: l.next, placed: l.placed, novice: !l.member})
	n.outlive(l, false)
	if !n.frugal() && n.outageOf(id) == nil {
		n.openOutage(l.origin, n.now-n.silence()).solitary = n.outages.solitude.lasts()
	}
	n.removeLink(id)
	n.doubtAddress()
	n.pass.lose(id)
	if q := n.pass.peer(id); q != nil && q.flooded {
		n.pass.bereaved++
	}
	if len(n.links) == 0 {
		n.history.at(n.flood.slot).isolated = true
	}
}

// releaseOldest gives up the oldest of the node's own picks.
func (n *Node) releaseOldest() {
	i := slices.IndexFunc(n.links, func(l link) bool { return l.mine })
	n.links[i].mine = false
	if l := &n.links[i]; !l.theirs && !n.wants(l) {
		n.dropLink(l.origin)
	}
}

func (n *Node) dropLink(peer origin) {
	n.send(peer.addr, kindBye, (&bye{}).code)
	n.removeLink(peer.id)
}

// bye ends a link.
type bye struct {
	leaving bool // the process is stopping
}

func (m *bye) code(c *codec) { codeFlags(c, &m.leaving) }

func (n *Node) onBye(from origin, m *bye) {
	if l := n.linkTo(from.id); l != nil && m.leaving {
		n.outlive(l, true)
	}
	n.removeLink(from.id)
	if m.leaving {
		n.pass.lose(from.id)
	}
}
