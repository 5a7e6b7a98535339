package protocol

import "slices"

// membership is a node's own place in the census.
type membership struct {
	standing   standing
	tenure     tenure
	veteran    bool    // it was a member before this run
	stakeless  bool    // it started without a stake, and has not been reminded of one
	forgive    bool    // an operator has written off the missing, and no pass has heard it yet
	reclaimed  float64 // a stake from before its disk was lost, to be handed in once
	lastPlaced EpochID // the last pass that it reported to
}

// tenure is a node's claim to a stake.
type tenure uint8

const (
	tenureNone tenure = iota // it has never been counted
	tenureHeld               // it was counted in the last result that it knows
	tenureBack               // it was counted once, and has been restarted or away since
)

// recalled notes that peers know this address as a member's. If the node started without a stake
// then its disk is lost or stale, and it takes up the one that it had, or else an average one.
func (n *Node) recalled(stake float64) {
	switch {
	case !n.stakeless:
		return
	case stake > 0:
		n.reclaimed = stake
	case n.tenure == tenureNone && !n.pass.placed():
		n.tenure = tenureBack
	default:
		return // it is being counted as a joiner, and only the old stake can make up for that
	}
	n.stakeless, n.veteran = false, true
}

// adoptStanding takes over a result's standing. A node has a stake once it has been counted.
func (n *Node) adoptStanding(s standing, counted bool) {
	if s.partition() && !n.standing.partition() && len(n.contacts) > 0 {
		// Contacts turn over, so some from before the cut are set aside to find the far side by.
		recent := slices.DeleteFunc(n.lost[max(len(n.lost)-maxLinks, 0):], func(l lostPeer) bool { return n.flood.slot-l.slot > 2*recentSlots })
		n.lost = nil
		for range min(maxLost-maxLinks, len(n.contacts)) {
			if k := n.contacts[n.rand.IntN(len(n.contacts))]; k.held == longHeld && n.linkAt(k.addr) == nil {
				n.lost = append(n.lost, lostPeer{origin: origin{addr: k.addr}})
			}
		}
		n.lost = append(n.lost, recent...)
	}
	switch {
	case counted:
		n.tenure = tenureHeld
	case n.tenure == tenureHeld:
		n.tenure = tenureBack
	}
	if !counted && n.tenure == tenureBack && s.partition() && n.standing.Stake > 0 {
		// It brings back what it took away, unless that is from a disk older than the mesh's growth.
		s.Stake = min(n.standing.Stake, s.Stake*maxDilution)
	}
	n.standing = s
}

// AcceptLosses makes this node's side the whole mesh from its next pass on.
func (n *Node) AcceptLosses(now Instant) {
	n.advance(now)
	n.forgive = true
	n.step()
}
