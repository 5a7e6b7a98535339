package protocol

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/tally"
)

// wave is what all nodes in one tree share.
type wave struct {
	id      uint64 // from the leader's rank; never 0
	history uint32 // a digest of the leader's winners
	steady  bool   // the leader was neither frozen nor cut off in the epoch
}

func (w *wave) code(c *codec) {
	code64(c, &w.id)
	code32(c, &w.history)
	codeFlags(c, &w.steady)
	c.require(w.id != 0)
}

// peer is a neighbour in a pass: a link that the node had at the start or made since.
type peer struct {
	origin
	watch     watch
	phase     phase
	placedAt  Instant // when it was first heard to have a place
	flooded   bool    // it was heard in the flood before the pass
	heard     bool
	dead      bool
	alarmed   bool
	holds     bool          // it will count this node, which stands aside, as doubt
	noted     bool          // it stood aside before this node folded
	stranger  bool          // it answered a callout, so the wave need not come by way of it
	tried     bool          // its offer has been taken up
	guardians guardians     // those that a child of it would have
	doubt     tally.Balance // its balance, if it was late for a place
}

// stranded reports whether the neighbour has shown its balance and still has no place.
func (q *peer) stranded() bool { return q.phase == phasePending && len(q.doubt) > 0 }

// offer tells a neighbour how far the sender is. In phaseOpen it offers a place as its child.
type offer struct {
	pass      passTag
	phase     phase
	ask       bool // reply at once
	entering  bool // the epoch may have to cover the sender
	holds     bool // the sender has noted that the receiver stands aside, in time to count it
	concluded bool // the sender has the pass's result
	alarmed   bool
	alarm     Reason
	questions uint32

	wave       wave      // if placed
	attempt    uint8     // if placed: the deposit that succeeded
	guardians  guardians // if open: the sender's nearest two
	balance    tally.Balance
	rosterBase uint32 // if placed, in a small mesh
}

func (m *offer) code(c *codec) {
	code32(c, &m.pass)
	codeByte(c, &m.phase)
	called := m.rosterBase != 0
	codeFlags(c, &m.ask, &m.entering, &m.alarmed, &m.holds, &called, &m.concluded)
	if m.alarmed {
		codeByte(c, &m.alarm)
		c.require(m.alarm > ReasonNone && m.alarm < reasonCount)
	}
	code32(c, &m.questions)
	c.require(m.phase < phaseCount)
	switch m.phase {
	case phaseOpen, phaseFolded:
		m.wave.code(c)
		codeByte(c, &m.attempt)
		m.guardians.code(c, guardianCount-1)
	default:
		codeBytes(c, &m.balance)
	}
	if called {
		code32(c, &m.rosterBase)
	}
}

func (p *pass) peer(id NodeID) *peer {
	for i := range p.peers {
		if p.peers[i].id == id {
			return &p.peers[i]
		}
	}
	return nil
}

// meet makes a link a neighbour, while that can still matter.
func (p *pass) meet(o origin) *peer {
	if known := p.peer(o.id); known != nil {
		known.addr = o.addr
		if known.dead {
			known.dead, known.watch = false, watch{}
		}
		return known
	}
	if p.solo || p.outcome.shared || len(p.peers) >= 4*maxLinks {
		return nil
	}
	p.peers = append(p.peers, peer{origin: o})
	return &p.peers[len(p.peers)-1]
}

func (p *pass) lose(id NodeID) {
	p.node.mourn()
	if known := p.peer(id); known != nil {
		known.dead = true
	}
}

func (p *pass) sendOffer(to *peer, ask bool) {
	m := offer{
		pass: p.tag(), phase: p.phase, ask: ask, entering: p.own != nil,
		alarmed: p.alarm != ReasonNone, alarm: p.alarm, questions: uint32(p.revision.Digest),
		wave: p.wave, rosterBase: p.rosterBase, attempt: p.place.attempt, holds: to.noted && p.placed(),
		concluded: p.outcome.message != nil,
	}
	switch {
	case p.solo:
		m.phase, m.entering = phaseAside, false
	case p.phase == phaseOpen:
		m.guardians = p.place.guardians.nearest(guardianCount - 1)
	case p.late || p.phase == phaseAside:
		m.balance = p.own
	}
	p.node.send(to.addr, kindOffer, m.code)
}

// announce tells every neighbour of a change. A neighbour with no place yet needs two round trips to say the same.
func (p *pass) announce() {
	for i := range p.peers {
		if q := &p.peers[i]; !q.dead {
			p.sendOffer(q, false)
			if q.watch.tries == 0 {
				q.watch = p.node.rest(2 * p.node.timeout())
			}
		}
	}
}

// awaits reports whether the node still needs to hear from a neighbour.
func (p *pass) awaits(q *peer) bool {
	switch {
	case q.dead || q.alarmed:
		return false
	case p.alarm != ReasonNone || !q.heard:
		return true
	case p.phase == phaseAside:
		return q.phase == phaseOpen && !q.holds || q.stranded() || q.holds && p.own != nil && p.outcome.message == nil
	default:
		return q.phase == phasePending
	}
}

// pollPeers chases the neighbours that are not accounted for, and reports whether all are.
func (p *pass) pollPeers() (resolved bool) {
	n := p.node
	if p.outcome.shared || p.phase == phasePending && !p.late && p.alarm == ReasonNone {
		return false
	}
	resolved = true
	for i := range p.peers {
		q := &p.peers[i]
		if !p.awaits(q) {
			continue
		}
		switch n.poll(&q.watch, linkPatience) {
		case retry:
			p.sendOffer(q, true)
		case silent:
			q.dead = true
			n.loseLink(q.id)
			continue
		case waiting:
		}
		resolved = false
	}
	return resolved
}

func (n *Node) onOffer(from origin, m *offer) {
	p := n.passFor(m.pass)
	if p == nil {
		n.answerStray(from.addr, m)
		return
	}
	q := p.meet(from)
	if q != nil {
		p.hear(q, m)
	} else {
		q = &peer{origin: from}
	}
	if m.ask {
		p.sendOffer(q, false)
	}
}

// answerStray replies to an offer from another pass, so that a node whose clock is off does not look dead.
func (n *Node) answerStray(to address, m *offer) {
	if !m.ask {
		return
	}
	reply := offer{pass: m.pass, phase: phaseAstray, entering: n.now-n.born >= time.Duration(n.schedule)*9/10}
	if m.pass == n.pass.tag()+1 {
		reply.phase, reply.questions = phasePending, m.questions
	}
	n.send(to, kindOffer, reply.code)
}

func (p *pass) hear(q *peer, m *offer) {
	q.heard, q.watch = true, p.node.rest(p.pollGap())
	if m.alarmed {
		q.alarmed = true
		p.raise(m.alarm)
		return
	}
	if m.phase == phaseAstray || m.questions != uint32(p.revision.Digest) {
		q.phase = phaseAside
		// A node that is itself out of step and has nothing to lose keeps quiet.
		if (m.entering || m.wave.id != 0) && (p.own != nil || p.placed()) {
			p.raise(ReasonOutOfStep)
		}
		return
	}
	q.holds = q.holds || m.holds
	if m.concluded && p.owed() {
		p.raise(ReasonStraggler)
	}
	if m.phase < q.phase {
		return // overtaken on the way
	}
	q.phase = m.phase
	switch m.phase {
	case phaseOpen, phaseFolded:
		if l := p.node.linkTo(q.id); l != nil {
			l.placed = p.tag()
		}
		q.doubt, q.placedAt = nil, cmp.Or(q.placedAt, p.node.now)
		q.guardians = m.guardians.under(q.addr)
		p.join(m.wave, m.rosterBase)
		p.wardPlaced(q.id, m.attempt)
	default:
		q.noted = q.noted || m.phase == phaseAside && p.phase != phaseFolded
		if len(m.balance) > 0 && p.layout.Check(m.balance) == nil {
			q.doubt = slices.Clone(m.balance)
		} else if m.phase == phaseAside {
			q.doubt = nil
		}
	}
}

// join enters the first wave to arrive. A second one means that neither covers the side.
func (p *pass) join(w wave, rosterBase uint32) {
	switch {
	case p.wave == w:
	case p.wave.id != 0:
		p.raise(ReasonStraggler)
	default:
		p.wave, p.rosterBase = w, rosterBase
		p.outcome.reach(w.id, p.node.now)
		p.judgeEntry()
	}
}

// judgeEntry decides how the node's record counts. It is repeated before the fold, by when a cut may have been proved.
func (p *pass) judgeEntry() {
	if p.own != nil {
		p.entry = p.node.entryInto(p.epoch, p.wave)
	}
}
