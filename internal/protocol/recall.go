package protocol

import "slices"

const (
	// maxLost addresses on the far side of a cut are remembered for as long as it lasts.
	maxLost = 48
	// recentSlots is how long a lost link is retried even though nothing seems cut.
	recentSlots = 16
	// recallSlots is how often it is retried during a cut: in time to clear the label within 2E, should it return with no disk.
	recallSlots = 6
	// sweepSlots is how long a sweep takes.
	sweepSlots = 12
)

// lostPeer is a link that fell silent, or a contact from before a cut.
type lostPeer struct {
	origin
	slot   slotID
	stake  float32 // that it held; 0 if unknown
	badge  Badge
	missed passTag // the pass that made a contact be set aside
	placed passTag // the last pass in which it had a place, which may yet give it a stake
	novice bool    // it was never counted
}

// setAside notes some contacts from before the side's share fell, since contacts turn over. The far side
// of a cut is found by them, and one that comes back without its disk is told of its stake.
func (n *Node) setAside(fallen standing) {
	if !n.standing.partition() {
		n.lost = slices.DeleteFunc(n.lost[max(len(n.lost)-maxLinks, 0):], func(l lostPeer) bool { return n.flood.slot-l.slot > 2*recentSlots })
	}
	stake := float32(n.standing.Stake)
	if n.standing.epoch == 0 {
		stake = float32(fallen.credible(n.standing.Stake))
	}
	var aside []lostPeer
	for range min(maxLost-max(len(n.lost), maxLinks), len(n.contacts)) {
		if k := n.contacts[n.rand.IntN(len(n.contacts))]; k.held == longHeld && n.linkAt(k.addr) == nil {
			aside = append(aside, lostPeer{origin: origin{addr: k.addr}, stake: stake, missed: passTag(fallen.Since), novice: !k.counted})
		}
	}
	n.lost = append(aside, n.lost...)
}

// creditPeers notes the stake that a result gives to the peers that had a place in its pass, lost since or not.
func (n *Node) creditPeers(s *standing) {
	for i := range n.links {
		l := &n.links[i]
		l.member = l.member || l.placed == passTag(s.epoch)
	}
	for i := range n.lost {
		if l := &n.lost[i]; l.novice && l.placed == passTag(s.epoch) {
			l.novice, l.stake = false, float32(s.Stake)
		}
	}
}

// found takes a peer off the lost list, and reports whether it was there.
func (n *Node) found(peer origin) bool {
	before := len(n.lost)
	n.lost = slices.DeleteFunc(n.lost, func(l lostPeer) bool { return l.addr == peer.addr || l.id == peer.id })
	return len(n.lost) < before
}

// remember adds to the lost list. During a cut only its last few places turn
// over, so that churn on this side cannot push the far side out.
func (n *Node) remember(l lostPeer) {
	if len(n.lost) >= maxLost && n.standing.partition() {
		n.lost = slices.Delete(n.lost, maxLost-ownLinks, maxLost-ownLinks+1)
	}
	n.lost = appendBounded(n.lost, l, maxLost)
}

func (n *Node) probeLost() {
	cut, sweeping := n.standing.partition(), n.flood.slot <= n.sweep.until
	for i, l := range n.lost {
		age, newest := n.flood.slot-l.slot, i >= len(n.lost)-ownLinks
		if newest && (age < recentSlots && (age&(age-1) == 0 || !n.thrifty()) || cut && n.small()) ||
			cut && (newest || l.id != 0) && age%recallSlots == 0 || sweeping && l.missed != 0 && (n.flood.slot+slotID(i))%sweepSlots == 0 {
			n.recall(l)
		}
	}
	if cut && len(n.lost) > ownLinks && n.oneIn(cutProbes) {
		older := n.lost[:len(n.lost)-ownLinks]
		n.recall(older[n.rand.IntN(len(older))])
	}
}

// sweep is a time in which a node of a large mesh tries all the contacts that it has set aside.
type sweep struct {
	stake float64 // of a member, when the last one began or the side was last whole
	until slotID
}

// considerSweep begins one if a labelled side's stakes have thinned. Then routers
// have come that brought none, and they may be the missing without their disks.
func (n *Node) considerSweep(next *standing) {
	if !n.standing.partition() || n.sweep.stake == 0 {
		n.sweep.stake = n.standing.Stake
	}
	if next.partition() && next.Stake < n.sweep.stake*(1-churnShare/2) && !n.small() {
		n.sweep = sweep{next.Stake, n.flood.slot + sweepSlots}
	}
}

// recallAll follows up the answer of one lost peer, since the cut may be over.
func (n *Node) recallAll() {
	if !n.flood.recalled && n.small() && n.standing.partition() {
		n.flood.recalled = true
		for _, l := range n.lost {
			n.recall(l)
		}
	}
}

func (n *Node) recall(l lostPeer) {
	if l.novice || l.missed != 0 {
		n.knock(l.addr, knockToProbe)
	} else {
		n.knock(l.addr, knockToRecall)
	}
}

// reminder is what a knock tells an address of the stake that was lost there. Any
// welcome takes the address off the list, so every knock has to carry it.
func (n *Node) reminder(to address) (r reminder) {
	for i := range n.lost {
		if l := &n.lost[i]; l.addr == to && !l.novice && l.stake > 0 {
			r = reminder{uint32(l.id), float64(l.stake), l.missed}
		}
	}
	return r
}

// reminder names a stake that was lost, by the process that held it or else by the pass that missed it.
type reminder struct {
	lost   uint32
	stake  float64
	missed passTag
}

func (r *reminder) code(c *codec) {
	code32(c, &r.lost)
	codeShare(c, &r.stake)
	c.require(r.stake >= 0 && r.stake <= 1)
	if c.more(r.missed != 0) {
		code32(c, &r.missed)
	}
}

// fromEarlierRun reports whether a reminder is of a stake that this run has not held.
func (n *Node) fromEarlierRun(r reminder) bool {
	if r.missed != 0 {
		return n.firstCounted == 0 || int32(passTag(n.firstCounted)-r.missed) >= 0
	}
	return r.lost != uint32(n.id)
}
