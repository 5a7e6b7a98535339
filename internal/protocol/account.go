package protocol

import "cmp"

// hearingSlots after a start, every former link of a labelled side has had its turn to recall the node.
const hearingSlots = recallSlots + 1

// account is what a restarted node is owed of the stake of an earlier run. A disk may be lost, or be older than the side's growth,
// and a peer that only had the address for a contact cannot say when it went. So the word of a former link overrules both.
type account struct {
	owed      float64
	witnessed bool    // by a former link
	dated     passTag // a link's word from before this pass is stale; 0 if none is
	ceiling   float64 // the most that it can be owed: its stake on disk, or in the last whole mesh; 0 if unknown
	brought   float64 // what it has handed in
	going     float64 // the stake of a member of its side, if that is labelled
	// open is set if a run on this disk started without a stake, and no whole mesh has counted it since.
	// The stake on the disk may then be a joiner's, which only thinned the others.
	open      bool
	inherited bool // from a run that was counted
}

func (m *membership) restoreAccount(saved *Saved) {
	c, k := &m.account, saved.Account
	c.open = m.stakeless || k != Account{}
	if !c.open {
		c.ceiling = saved.Standing.Stake
		if since := saved.Standing.Since; since != 0 {
			c.dated = passTag(since + 1)
		}
		return
	}
	c.owed, c.brought = min(max(k.Owed, 0), 1), min(max(k.Brought, 0), 1)
	c.dated, c.witnessed = passTag(k.Missed), k.Missed != 0
	m.firstCounted, c.inherited = k.Counted, k.Counted != 0
}

func (n *Node) savedAccount() (k Account) {
	c := &n.account
	if n.listing.roster == nil && (c.open || n.firstCounted != 0 && n.due() > c.brought*(1+tolerance)) {
		k = Account{Counted: n.firstCounted, Owed: c.capped(), Brought: c.brought}
		if c.witnessed {
			k.Missed = uint32(c.dated)
		}
	}
	return k
}

// fromEarlierRun reports whether a reminder is of a stake that was lost before the node was first counted.
func (n *Node) fromEarlierRun(r reminder) bool {
	switch {
	case r.lost == uint32(n.id):
		return false
	case r.missed == 0:
		return !n.account.inherited
	default:
		return n.firstCounted == 0 || int32(passTag(n.firstCounted)-r.missed) >= 0
	}
}

// hear weighs a peer's word against what is known.
func (c *account) hear(r reminder) {
	switch {
	case r.lost != 0 && r.missed != 0 && (c.dated == 0 || int32(r.missed-c.dated) >= 0):
		c.owed, c.dated, c.witnessed = r.stake, r.missed, true
	case !c.witnessed:
		c.owed = max(c.owed, r.stake)
	}
}

func (c *account) capped() float64 { return min(c.owed, cmp.Or(c.ceiling, 1)) }

// due is all that the node is owed.
func (m *membership) due() float64 {
	owed := m.account.capped()
	if m.account.witnessed {
		return owed
	}
	return max(owed, m.firstStake())
}

// arrears is what the node adds to its stake in a pass, or before its first count takes from it. While a
// former link may yet speak it holds back what exceeds a member's stake, since too much could end the label for good.
func (n *Node) arrears() float64 {
	c, due := &n.account, n.due()
	if !c.witnessed && c.going > 0 && due > c.going*(1+churnShare) && n.now-n.born < hearingSlots*n.schedule.part(8) {
		due = c.going
	}
	if n.firstCounted == 0 {
		return due - n.firstStake()
	}
	return max(due-c.brought, 0)
}

// firstStake is what the node has brought to its first count, or would bring now.
func (m *membership) firstStake() float64 {
	if m.firstCounted == 0 && m.tenure == tenureBack {
		return m.standing.Stake
	}
	return m.account.brought
}
