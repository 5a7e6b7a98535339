package protocol

import (
	"slices"

	"tidepool.example/tidepool/internal/tally"
)

// maxWards bounds the deposits that a node holds. A full guardian declines, and the node looks for another place.
const maxWards = 1024

// relayEvery so many asks of a silent ward, one also goes by way of a link.
const relayEvery = 4

// ward is a node whose deposit this one holds.
type ward struct {
	origin
	parent   NodeID
	attempt  uint8
	rank     uint8
	doubt    bool
	placed   bool // this attempt is known to have succeeded, so no other did
	gone     bool // it is known to have failed
	used     bool // its report went into a sum
	informed bool // the ward has the result
	balance  tally.Balance
	report   *report
	watch    watch
}

func (p *pass) ward(id NodeID) *ward {
	for i := range p.wards {
		if p.wards[i].id == id {
			return &p.wards[i]
		}
	}
	return nil
}

func (p *pass) wardPlaced(id NodeID, attempt uint8) {
	if w := p.ward(id); w != nil {
		w.placed = w.placed || attempt == w.attempt
		w.gone = w.gone || attempt > w.attempt
	}
}

// accepting reports whether the sum that a child of parent would go into is still to be made.
func (p *pass) accepting(parent NodeID) bool {
	for range guardianCount {
		if parent == p.node.id {
			return p.phase == phaseOpen
		}
		if seat, ok := seatOf(parent); ok {
			return p.mixer != nil && p.mixer.seatOpen(seat)
		}
		w := p.ward(parent)
		if w == nil || w.gone {
			return false
		}
		parent = w.parent
	}
	return false
}

func (n *Node) onDeposit(from origin, m *deposit) {
	p := n.passFor(m.pass)
	if _, forSeat := seatOf(m.parent); p == nil || forSeat && p.mixer == nil || p.wave.id == 0 {
		return // its invitation may be on the way
	}
	held := p.ward(from.id)
	if held != nil && held.attempt > m.attempt {
		return
	}
	reply := receipt{pass: m.pass, sent: m.sent, attempt: m.attempt, rank: m.rank}
	reply.accepted = m.wave == uint32(p.wave.id) && p.accepting(m.parent) &&
		len(p.wards) < maxWards && p.layout.Check(m.balance) == nil
	if reply.accepted && (held == nil || held.attempt < m.attempt) {
		if held == nil {
			p.wards = append(p.wards, ward{})
			held = &p.wards[len(p.wards)-1]
		}
		*held = ward{
			origin: from, parent: m.parent, attempt: m.attempt, rank: m.rank, doubt: m.doubt,
			balance: slices.Clone(m.balance), watch: n.rest(p.pollGap()),
		}
		if parent := p.ward(m.parent); parent != nil {
			parent.placed = true
		}
	}
	n.send(from.addr, kindReceipt, reply.code)
}

// ready chases the reports of a node's children, and of the children of any
// that are dead, and reports whether all are in.
func (p *pass) ready(parent NodeID, depth int) bool {
	all := true
	for i := range p.wards {
		w := &p.wards[i]
		if w.parent != parent || w.gone || w.report != nil {
			continue
		}
		switch p.node.poll(&w.watch, wardPatience) {
		case retry:
			p.askWard(w)
			all = false
		case waiting:
			all = false
		case silent:
			all = p.readyWithout(w, depth) && all
		}
	}
	return all
}

func (p *pass) askWard(w *ward) {
	n, m := p.node, ask{p.tag(), w.attempt}
	n.send(w.addr, kindAsk, m.code)
	// The ward may be alive and only out of this node's reach.
	if via := n.anyPeer(); w.watch.tries%relayEvery == 0 && via != w.addr {
		n.sendVia(via, w.addr, kindAsk, m.code)
	}
}

func (p *pass) readyWithout(dead *ward, depth int) bool {
	if p.node.sabotage == SabotageRecovery {
		return true
	}
	if dead.rank == guardianCount-1 || depth == guardianCount-1 {
		p.raise(ReasonGap) // its children left their deposits with the dead alone
		return p.alarm == ReasonNone && !p.outcome.shared
	}
	return p.ready(dead.id, depth+1)
}

// collect adds up what ready has found.
func (p *pass) collect(parent NodeID, depth int, into *sum) {
	for i := range p.wards {
		w := &p.wards[i]
		switch {
		case w.parent != parent || w.gone:
		case w.report != nil:
			into.addReport(w.report)
			w.used = true
		case p.node.sabotage != SabotageRecovery && depth < guardianCount:
			p.adopt(w, into)
			p.collect(w.id, depth+1, into)
		}
	}
}

// adopt counts a silent ward's deposit. Unless the ward is known to have had its
// place here, it may be counted elsewhere too, and the deposit is doubt. Either is
// right whether the ward is dead or not.
func (p *pass) adopt(w *ward, into *sum) {
	p.adopted++
	into.addBalance(w.balance, w.doubt || !w.placed)
	if p.rosterBase != 0 {
		into.census.call = into.census.call.plus(&rollCall{sighted: []name{nameOf(w.addr)}, roomy: true})
	}
}

func (p *pass) stepFold(peersResolved bool) {
	n := p.node
	if !p.ready(n.id, 0) || !peersResolved || !n.settled() || n.listing.rechecking() {
		return
	}
	// A silent neighbour that is alive after all speaks up when it finds itself late.
	if slices.ContainsFunc(p.peers, func(q peer) bool { return q.dead && q.phase == phasePending }) &&
		!n.reached(p.start+n.schedule.lateAfter()+2*n.timeout()) || !n.reached(p.foldAfter) {
		return
	}
	p.settleOutages()
	p.judgeEntry()
	s := sum{census: p.census()}
	s.addBalance(p.entered(), p.entry.doubtful())
	for i := range p.peers {
		s.addBalance(p.peers[i].doubt, true)
	}
	p.collect(n.id, 0, &s)
	p.report, p.phase = p.total(&s), phaseFolded
	_, p.acked = seatOf(p.place.parent) // a seat's balance is mixed, not reported
}

// settleOutages takes a dark peer's place in this wave for proof of a cut, since its reply would come too late.
func (p *pass) settleOutages() {
	for i := range p.peers {
		q := &p.peers[i]
		if o := p.node.outageOf(q.id); o != nil && !q.dead && (q.phase == phaseOpen || q.phase == phaseFolded) && o.confirmed < q.placedAt {
			p.node.proveCut(o, false)
		}
	}
}
