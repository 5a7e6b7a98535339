package protocol

import (
	"cmp"
	"slices"
)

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
	missed passTag // the pass that made a contact be set aside, or the next after the last that counted a link
	placed passTag // the last pass in which it had a place, which may yet give it a stake
	novice bool    // it was never counted
}

// setAside notes some contacts from before the side's share fell, since contacts turn over. The far side
// of a cut is found by them, and one that comes back without its disk is told of its stake.
func (n *Node) setAside(fallen standing, missed EpochID) {
	if !n.standing.partition() {
		n.lost = slices.DeleteFunc(n.lost[max(len(n.lost)-maxLinks, 0):], n.longLost)
	} else if !n.keepsNames() {
		n.lost = slices.DeleteFunc(n.lost, func(l lostPeer) bool { return l.id == 0 && l.missed == 0 }) // they only filled the list at a restart
	}
	stake := float32(n.standing.Stake)
	if n.standing.epoch == 0 {
		stake = float32(fallen.credible(n.standing.Stake))
	}
	var aside []lostPeer
	for range min(maxLost-max(len(n.lost), maxLinks), len(n.contacts)) {
		if k := n.contacts[n.rand.IntN(len(n.contacts))]; k.held == longHeld && n.linkAt(k.addr) == nil {
			aside = append(aside, lostPeer{origin: origin{addr: k.addr}, stake: stake, missed: passTag(missed), novice: !k.counted})
		}
	}
	n.lost = append(aside, n.lost...)
}

func (n *Node) longLost(l lostPeer) bool { return n.flood.slot-l.slot > 2*recentSlots }

// savedLost keeps the stake of a lost peer, unless a roster makes it needless or a whole mesh has long written it off.
func (n *Node) savedLost(l lostPeer) Contact {
	k := Contact{Addr: l.addr.addrPort(), Fresh: l.novice}
	if n.listing.roster == nil && (n.standing.partition() || !l.novice && !n.longLost(l)) {
		k.Stake, k.Missed = l.stake, uint32(l.missed)
		if l.missed == 0 && l.id != 0 {
			k.Missed = uint32(n.schedule.passAfter(l.slot))
		}
	}
	return k
}

// restoreLost takes one of the first saved contacts for lost, if the side was labelled or it is owed a stake.
func (n *Node) restoreLost(k Contact) {
	l := lostPeer{origin: origin{addr: addressOf(k.Addr)}, novice: k.Fresh, stake: min(max(k.Stake, 0), 1), missed: passTag(k.Missed)}
	if l.stake > 0 {
		l.slot = n.schedule.slotAt(n.meshNow())
	}
	if l.stake > 0 || n.standing.partition() {
		n.lost = append(n.lost, l)
	}
}

// creditPeers notes the stake that a result gives to the peers that had a place in its pass, lost since or not.
func (n *Node) creditPeers(s *standing) {
	tag, next := passTag(s.epoch), passTag(s.epoch+1)
	if n.small() {
		next = 0 // a roster needs no dates
	}
	for i := range n.links {
		l := &n.links[i]
		if l.next = 0; l.placed == tag {
			l.member, l.next = true, next
		}
	}
	for i := range n.lost {
		if l := &n.lost[i]; l.placed == tag {
			l.novice, l.stake, l.missed = false, float32(s.Stake), next
		}
	}
}

// memberStake is what the last result gave each node that it counted.
func (n *Node) memberStake() float64 { return cmp.Or(n.account.going, n.standing.Stake) }

// found takes a peer off the lost list, and reports whether it was there.
func (n *Node) found(peer origin) bool {
	n.listing.departures = n.listing.departures.without(peer)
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

// considerSweep begins one if a labelled side's stakes have thinned, and reports whether they have. Then routers have come
// that brought none, and they may be the missing without their disks. A restart may have cut the last one short.
func (n *Node) considerSweep(next *standing) bool {
	if !n.standing.partition() || n.sweep.stake == 0 {
		n.sweep.stake = n.standing.Stake
	}
	if !next.partition() || n.small() {
		return false
	}
	thinned := next.Stake < n.sweep.stake*(1-churnShare/2)
	if thinned || n.standing.partition() && n.standing.epoch == 0 {
		n.sweep = sweep{next.Stake, n.flood.slot + sweepSlots}
	}
	return thinned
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
	if l.novice || l.missed != 0 && l.id == 0 {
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
