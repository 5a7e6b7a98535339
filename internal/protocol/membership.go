package protocol

import "math"

// membership is a node's own place in the census.
type membership struct {
	standing     standing
	tenure       tenure
	veteran      bool    // it was a member before this run
	stakeless    bool    // it started without a stake, and has not been reminded of one
	forgive      bool    // an operator has written off the missing, and no pass has heard it yet
	firstCounted EpochID // in this run, or in one whose account it has inherited
	lastPlaced   EpochID // the last pass that it reported to
	account      account
	churn        churn
	sweep        sweep
}

// tenure is a node's claim to a stake.
type tenure uint8

const (
	tenureNone tenure = iota // it has never been counted
	tenureHeld               // it was counted in the last result that it knows
	tenureBack               // it was counted once, and has been restarted or away since
)

// recalled notes that peers know this address as a member's. If the node started without a stake
// then its disk is lost or stale, and it takes up the one that it had, or until it learns that, an average one.
// Otherwise the word of a peer makes its saved stake credible.
func (n *Node) recalled(r reminder) {
	switch {
	case r.stake > 0:
		n.account.hear(r)
	case n.stakeless && n.tenure == tenureNone && !n.pass.placed():
		n.tenure = tenureBack
	default:
		return // it has its stake, or is being counted as a joiner, which only the old stake can make up for
	}
	n.stakeless, n.veteran = false, true
}

// adoptStanding takes over a result's standing. A node has a stake once it has been counted.
func (n *Node) adoptStanding(s standing, counted bool) {
	fell := s.partition() && (!n.standing.partition() || s.Since > n.standing.Since && s.Share < n.standing.Share)
	if fell {
		n.setAside(s, s.Since)
	}
	if n.considerSweep(&s) && !fell {
		n.setAside(s, s.epoch) // those who returned in the pass may have hidden a fall
	}
	for i := range n.contacts {
		n.contacts[i].counted = n.contacts[i].held == longHeld
	}
	n.creditPeers(&s)
	n.churn.observe(&n.standing, &s)
	if counted && n.firstCounted == 0 {
		n.account.brought, n.firstCounted = n.firstStake(), s.epoch
	}
	switch {
	case counted:
		n.tenure = tenureHeld
	case n.tenure == tenureHeld:
		n.tenure = tenureBack
	}
	if n.account.going = s.Stake; !s.partition() {
		n.account.going, n.account.ceiling, n.account.open = 0, s.Stake, n.account.open && !counted
	}
	if took := n.standing.Stake; !counted && n.tenure == tenureBack && s.partition() && took > 0 {
		s.Stake = s.credible(took) // it brings back what it took away
		if n.firstCounted == 0 {
			n.account.hear(reminder{stake: s.Stake})
		}
	}
	n.standing = s
}

// restored is a saved contact as a node holds it. A fresh one is held anew, or a restart would make members of joiners.
func (k Contact) restored() contact {
	held := contact{addr: addressOf(k.Addr), kin: k.Kin, age: math.MaxUint8 / 2}
	if !k.Fresh {
		held.held, held.counted = longHeld, true
	}
	return held
}

// AcceptLosses makes this node's side the whole mesh from its next pass on.
func (n *Node) AcceptLosses(now Instant) {
	n.advance(now)
	n.forgive = true
	n.step()
}
