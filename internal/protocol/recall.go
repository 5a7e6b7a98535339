package protocol

import "slices"

const (
	// maxLost addresses on the far side of a cut are remembered for as long as it lasts.
	maxLost = 48
	// recentSlots is how long a lost link is retried even though nothing seems cut.
	recentSlots = 16
	// recallSlots is how often it is retried during a cut: in time to clear the label within 2E, should it return with no disk.
	recallSlots = 6
)

// lostPeer is a link that fell silent, or a contact from before a cut.
type lostPeer struct {
	origin
	slot   slotID
	stake  float32 // that it held; 0 if unknown
	badge  Badge
	novice bool // it was never counted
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
	cut := n.standing.partition()
	for i, l := range n.lost {
		age, newest := n.flood.slot-l.slot, i >= len(n.lost)-ownLinks
		if newest && (age < recentSlots && (age&(age-1) == 0 || !n.thrifty()) || cut && n.small()) ||
			cut && (newest || l.id != 0) && age%recallSlots == 0 {
			n.recall(l)
		}
	}
	if cut && len(n.lost) > ownLinks && n.oneIn(cutProbes) {
		older := n.lost[:len(n.lost)-ownLinks]
		n.recall(older[n.rand.IntN(len(older))])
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
	if l.novice {
		n.knock(l.addr, knockToProbe)
	} else {
		n.knockWith(l.addr, knockToRecall, knock{lost: uint32(l.id), stake: float64(l.stake)})
	}
}
