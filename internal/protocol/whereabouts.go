package protocol

// whereabouts is what a node knows of its own address. Nothing tells it when that changes, so it has to ask.
type whereabouts struct {
	addr   address // at which peers see it; zero until one of them or the disk has said
	told   bool    // by a peer
	toldAt Instant
	// echoing says that packets to addr have not come back yet, and unechoed that those of the last slot never did.
	echoing, unechoed bool
	// doubted lasts from the loss of a link until addr is confirmed: two nodes that both move lose each other too.
	doubted   bool
	doubtedAt Instant
	recheck   watch
}

// rename takes the address at which a peer sees the node. Of an IPv4 and an IPv6 one, the first stays.
func (n *Node) rename(to address) {
	l := &n.listing
	if l.told && to.is4() != l.addr.is4() {
		return
	}
	if old := l.addr; to != old {
		n.greeted = n.greeted && old.port == 0
		n.setAddress(to)
		if l.told {
			l.acquaint(old) // that line is its own
		}
	}
	l.told, l.toldAt = true, n.now
}

// addressIsStale reports whether the last walk has brought no word of the node's address, so that it could have moved unawares.
func (n *Node) addressIsStale() bool {
	return len(n.links) > 0 && n.now-n.listing.toldAt > n.schedule.part(2)+n.schedule.part(8)
}

func (n *Node) setAddress(to address) {
	n.listing.addr = to
	n.reviewStrangers(nil)
}

// echo notes that a packet has come back. If that is from a member's address, the disk may have named another.
func (n *Node) echo(from address) {
	l := &n.listing
	l.echoing, l.unechoed, l.doubted = false, false, false
	if !l.told && from != l.addr && l.roster != nil && l.roster.lists(nameOf(from)) {
		n.setAddress(from)
	}
}

// echoes go to its own address in each slot that a node spends alone. Losing them all costs it two answers,
// and at 60% loss happens in one slot of 450.
const echoes = 12

// checkWhereabouts runs once a slot. A node with no links has nobody to tell it that it has moved, so it calls itself.
func (n *Node) checkWhereabouts() {
	l := &n.listing
	l.unechoed, l.echoing = l.echoing, len(n.links) == 0 && l.addr.port != 0
	if l.echoing {
		for range echoes {
			n.callSelf()
		}
	}
	if l.roster != nil && !n.wellKnown() {
		l.obscureUntil = n.now + n.schedule.part(4) // the time that sides get to meet
	}
}

func (n *Node) callSelf() { n.send(n.listing.addr, kindPing, (&ping{}).code) }

func (n *Node) doubtAddress() {
	if l := &n.listing; l.roster != nil && l.addr.port != 0 {
		l.doubted, l.doubtedAt, l.recheck = true, n.now, watch{}
	}
}

// confirmAddress notes that a peer has seen the node at its address, in reply to a knock.
func (n *Node) confirmAddress(sent stamp) {
	l := &n.listing
	l.doubted = l.doubted && !n.notBefore(sent, l.doubtedAt)
}

func (w *whereabouts) rechecking() bool { return w.doubted && w.recheck.tries <= linkPatience }

func (n *Node) stepRecheck() {
	if l := &n.listing; l.doubted && n.poll(&l.recheck, linkPatience) == retry {
		n.callSelf()
		if len(n.links) > 0 {
			n.knock(n.anyPeer(), knockToProbe) // its welcome may also tell where the lost one is now
		}
	}
}
