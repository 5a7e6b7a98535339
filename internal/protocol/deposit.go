package protocol

import (
	"slices"

	"tidepool.example/tidepool/internal/tally"
)

const (
	// guardianCount ancestors hold each deposit, so it takes three deaths in a
	// line to lose anything. With two, heavy churn finds such a pair in most passes.
	guardianCount = 3
	// maxAttempts at a place are made before a node stands aside.
	maxAttempts = 8
	// hastyTries are given to a first attempt when another offer is waiting.
	hastyTries = 4
)

// guardians are a node's nearest ancestors, parent first.
type guardians struct {
	addrs [guardianCount]address
	count uint8
}

func (g *guardians) code(c *codec, limit uint8) {
	codeCount(c, &g.count, limit)
	for i := range g.count {
		g.addrs[i].code(c)
	}
}

func (g guardians) nearest(count uint8) guardians {
	g.count = min(g.count, count)
	return g
}

// under returns the guardians of a child of the node that has g.
func (g guardians) under(parent address) guardians {
	child := guardians{count: min(g.count+1, guardianCount)}
	child.addrs[0] = parent
	copy(child.addrs[1:], g.addrs[:])
	return child
}

// place is a node's attempt to get a place in the tree, and then that place.
type place struct {
	attempt   uint8 // counts from 1
	trying    bool
	parent    NodeID
	guardians guardians
	receipts  [guardianCount]bool
	watch     watch
}

// deposit leaves a node's balance with one guardian.
type deposit struct {
	pass    passTag
	wave    uint32
	sent    stamp
	parent  NodeID
	attempt uint8
	rank    uint8 // 0 for the parent
	doubt   bool
	balance tally.Balance
}

func (m *deposit) code(c *codec) {
	code32(c, &m.pass)
	code32(c, &m.wave)
	code32(c, &m.sent)
	code64(c, &m.parent)
	codeByte(c, &m.attempt)
	codeCount(c, &m.rank, guardianCount-1)
	codeFlags(c, &m.doubt)
	codeBytes(c, &m.balance)
}

type receipt struct {
	pass     passTag
	sent     stamp
	attempt  uint8
	rank     uint8
	accepted bool
}

func (m *receipt) code(c *codec) {
	code32(c, &m.pass)
	code32(c, &m.sent)
	codeByte(c, &m.attempt)
	codeCount(c, &m.rank, guardianCount-1)
	codeFlags(c, &m.accepted)
}

// entered is the balance that the node puts into its wave.
func (p *pass) entered() tally.Balance {
	if p.entry == entryOut {
		return nil
	}
	return p.own
}

func (p *pass) try(parent NodeID, g guardians) {
	p.place = place{attempt: p.place.attempt + 1, trying: true, parent: parent, guardians: g}
	p.stuckAt = 0
}

func (p *pass) untriedOffer() *peer {
	if p.place.attempt >= maxAttempts {
		return nil
	}
	for i := range p.peers {
		if q := &p.peers[i]; q.phase == phaseOpen && !q.tried && !q.dead {
			return q
		}
	}
	return nil
}

func (p *pass) stepPlace() {
	n := p.node
	for p.phase == phasePending {
		if p.place.trying && p.stepDeposit() {
			break
		}
		p.place.trying = false
		q := p.untriedOffer()
		if q == nil {
			break
		}
		q.tried = true
		p.try(q.id, q.guardians)
	}
	if p.phase != phasePending {
		return
	}
	if !p.late && n.reached(p.start+n.schedule.lateAfter()) {
		p.late = true
		p.announce()
	}
	if p.late && !p.place.trying {
		p.considerStandingAside()
	}
}

// stepDeposit pursues the current attempt and reports whether it still may succeed.
func (p *pass) stepDeposit() bool {
	n, at := p.node, &p.place
	if !slices.Contains(at.receipts[:at.guardians.count], false) {
		at.trying, p.phase = false, phaseOpen
		p.announce()
		if n.pingOutages(thriftyBurst) {
			p.foldAfter = n.now + n.timeout()
		}
		return true
	}
	switch n.poll(&at.watch, linkPatience) {
	case silent:
		return false
	case retry:
		if at.attempt == 1 && p.mixer == nil && at.watch.tries > hastyTries && p.untriedOffer() != nil {
			return false
		}
		m := deposit{
			pass: p.tag(), wave: uint32(p.wave.id), parent: at.parent, attempt: at.attempt,
			sent: n.stamp(), doubt: p.entry.doubtful(), balance: p.entered(),
		}
		for m.rank = range at.guardians.count {
			if at.receipts[m.rank] {
				continue
			}
			to := at.guardians.addrs[m.rank]
			n.send(to, kindDeposit, m.code)
			if via := p.goBetween(); at.watch.tries > calmTries && via != to {
				n.sendVia(via, to, kindDeposit, m.code)
			}
		}
	case waiting:
	}
	return true
}

// goBetween is the node most likely to reach both this one and its guardians: the parent, or for a mixer the leader.
func (p *pass) goBetween() address {
	if _, seated := seatOf(p.place.parent); seated {
		return p.mixer.seats[0].addr
	}
	return p.place.guardians.addrs[0]
}

func (n *Node) onReceipt(m *receipt) {
	p := n.passFor(m.pass)
	if p == nil || !p.place.trying || m.attempt != p.place.attempt {
		return
	}
	n.answered()
	if rtt := n.since(m.sent); !p.place.receipts[m.rank] && rtt < n.schedule.part(8) && n.stalledSince(n.now-rtt) == 0 {
		n.rtt.notePeak(rtt)
	}
	p.place.receipts[m.rank] = m.accepted
	p.place.trying = m.accepted
}

// considerStandingAside gives up on a place once the wave has passed and left no way in.
func (p *pass) considerStandingAside() {
	var open, passed, pending bool
	for i := range p.peers {
		if q := &p.peers[i]; !q.dead {
			open = open || q.phase == phaseOpen
			passed = passed || q.phase == phaseFolded && !q.stranger
			pending = pending || q.phase == phasePending
		}
	}
	if !open && !passed && (pending || !p.node.settled()) {
		p.stuckAt = 0
		return
	}
	if p.stuckAt == 0 {
		p.stuckAt = p.node.now
	}
	if !p.node.reached(p.stuckAt + 4*p.node.timeout()) {
		return
	}
	p.phase = phaseAside
	if p.entry == entryOut && p.wave.id != 0 || p.excused() {
		p.sitOut()
	}
	for i := range p.peers {
		if q := &p.peers[i]; q.phase == phaseOpen {
			q.watch = watch{}
		}
	}
	p.announce()
}

// held reports whether a live neighbour has promised to count this node, which stands aside, as doubt. No guardian inherits that promise.
func (p *pass) held() bool {
	return slices.ContainsFunc(p.peers, func(q peer) bool { return q.holds && !q.dead })
}
