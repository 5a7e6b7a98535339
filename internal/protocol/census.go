package protocol

import "math"

// census adds up the standings of the nodes in a pass, entering or not.
type census struct {
	present   uint32
	newcomers uint32 // first joined after the epoch began
	shaken    uint32 // saw a short cut that had others on their side
	// Stakes of nodes that were counted last time in a whole mesh, of those counted
	// in a partition, and of those that have been restarted or away since.
	whole, parted, back float64
	before              standing // the best that any of them knew
	forgive             bool     // an operator has written off the missing
	severed             bool     // one of them ran all epoch and was cut off in it
	// adrift is set if no node has been counted before, or may begin a mesh. Then rootless is set if
	// they may have a mesh elsewhere: their contacts do not all lead back to each other.
	adrift, rootless bool
	bereft           uint32    // lost several links during the pass
	unpaid           uint32    // reported to the last pass for the first time, and never got its result
	call             *rollCall // nil in a large mesh
	churn            churn     // zero unless it may decide the label of a large mesh
}

func (k *census) code(c *codec) {
	codeVarint(c, &k.present)
	codeShare(c, &k.whole)
	unusual := k.parted != 0 || k.back != 0 || k.newcomers != 0 || k.shaken != 0
	long := k.call.long()
	called, rare, set := k.call != nil && !long, k.bereft != 0 || k.unpaid != 0, true // one bit is reserved
	codeFlags(c, &k.forgive, &set, &k.severed, &unusual, &called, &k.adrift, &k.rootless, &rare)
	if unusual {
		codeVarint(c, &k.newcomers)
		codeVarint(c, &k.shaken)
		codeShare(c, &k.parted)
		codeShare(c, &k.back)
	}
	k.before.code(c)
	c.require(k.whole >= 0 && k.parted >= 0 && k.back >= 0)
	if rare {
		codeVarint(c, &k.bereft)
		codeVarint(c, &k.unpaid)
	}
	if called {
		codeCall(c, &k.call)
	}
	if c.more(k.before.faded != 0 || k.churn != churn{} || long) {
		codeVarint(c, &k.before.faded)
	}
	if c.more(k.churn != churn{} || long) {
		k.churn.code(c)
	}
	if c.more(long) {
		codeCall(c, &k.call)
	}
}

func (k *census) add(other census) {
	if other.present > 0 {
		k.adrift = other.adrift && (k.adrift || k.present == 0)
	}
	k.rootless = k.rootless || other.rootless
	k.present += other.present
	k.bereft += other.bereft
	k.unpaid += other.unpaid
	k.newcomers += other.newcomers
	k.shaken += other.shaken
	k.churn.add(other.churn)
	switch {
	case k.before.dwarfs(&other.before) && k.before.outranks(&other.before):
		other.restake(k.before.Stake)
	case other.before.dwarfs(&k.before) && other.before.outranks(&k.before):
		k.restake(other.before.Stake)
	}
	k.catchUp(&other.before)
	other.catchUp(&k.before)
	k.whole += other.whole
	k.parted += other.parted
	k.back += other.back
	k.forgive = k.forgive || other.forgive
	k.severed = k.severed || other.severed
	k.call = k.call.plus(other.call)
	a, b := &k.before, other.before
	if b.outranks(a) {
		*a, b = b, *a
	}
	if a.epoch <= b.epoch+2 && a.partition() && b.Share != a.Share {
		// When sides meet, what any of them has lately written off is still missing.
		a.lately, a.writtenOff = max(a.lately, b.lately), max(a.writtenOff, uint32(math.Ceil(b.lately)))
	}
}

// restake gives each node the stake of a larger mesh in place of its own.
func (k *census) restake(stake float64) {
	k.whole *= stake / k.before.Stake
	k.back *= stake / k.before.Stake
}

// catchUp takes nodes that have missed a result of the whole mesh to have been away. It may have
// written them off, and to count them as having stayed would hide as many that have left since.
func (k *census) catchUp(newer *standing) {
	if newer.Share == 1 && newer.epoch > k.before.epoch && newer.outranks(&k.before) {
		k.whole, k.back = 0, k.back+k.whole
	}
}

// census is the node's own part of the pass's.
func (p *pass) census() census {
	n := p.node
	k := n.standing.census(n.tenure)
	k.forgive, k.call = n.forgive, p.rollCall()
	p.outcome.forgave, p.outcome.arrears = n.forgive, n.arrears()
	k.back += p.outcome.arrears
	if n.listing.roster == nil && (n.standing.partition() || n.standing.epoch < p.epoch-1 || n.churn.unseen > 0) {
		k.churn = n.churn
	}
	if !n.veteran && n.born > n.epochStart(p.epoch) {
		k.newcomers = 1
	}
	k.adrift, k.rootless = n.drift()
	if n.tenure == tenureNone && n.lastPlaced == p.epoch-1 && !n.veteran {
		k.unpaid = 1
	}
	n.lastPlaced = p.epoch
	if p.bereaved >= 2 && !n.outages.solitude.since(p.start) { // one that lost them all has found its own way in
		k.bereft = 1
	}
	if n.history.cutIn(p.epoch) == cutWithOthers || p.entry == entrySilenced {
		k.shaken = 1
	}
	k.severed = p.own != nil && p.entry != entrySure && n.stalledIn(p.epoch) == 0
	return k
}

func (s *standing) census(t tenure) census {
	k := census{present: 1, before: *s}
	switch {
	case t == tenureNone:
	case t == tenureBack:
		k.back = s.Stake
	case s.partition():
		k.parted = s.Stake
	default:
		k.whole = s.Stake
	}
	return k
}

// nodes converts a part of the share into a number of nodes.
func (k *census) nodes(part float64) float64 {
	return math.Round(part / max(k.before.Stake, leastShare))
}

// damaged reports whether so many nodes vanished since the last pass that some survivor may have lost all its links.
func (k *census) damaged() bool {
	left := k.nodes(k.before.Share - k.whole - k.parted)
	return left >= max(2, float64(k.present)/500)
}

// called reports whether every node has answered the roll call.
func (k *census) called() bool { return k.call != nil && k.call.named == k.present }

// flaw is why the pass cannot stand for its side, if there is such a reason.
func (k *census) flaw() Reason {
	switch {
	case k.present == 0: // only a live node that has folded vouches for its neighbours
		return ReasonGap
	case k.adrift && (k.rootless || k.present == 1): // joiners by themselves know too few others to find their side
		return ReasonNotJoined
	case k.bereft > k.present/50: // survivors may be stranded, and another fault could keep their alarm out
		return ReasonGap
	case k.called() && k.call.needsBase && !k.call.hasBase: // the roster died with the leader
		return ReasonGap
	default:
		return ReasonNone
	}
}
