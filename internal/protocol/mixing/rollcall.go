package mixing

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

// A mixer that hears from none of manyPartners is the one at fault.
const manyPartners = 16

// Terms of weightyTerm or more go to some witnesses too, since a mixer may be paused together with all its executors.
const weightyTerm, witnesses = 0.05, 12

// rollCall is one mixer's account of itself for one candidate.
//
// It freezes the ledger and pledges a bond to its executors. With a majority it is in the seal: it reports its
// balance and calls its partners. Each line is then closed by the partner's call, left to the partner's heir, or
// reported. Last it clears itself with its executors, who otherwise report the bond.
type rollCall struct {
	seal.Seal
	candidate                                    *wire.Candidate
	totals                                       *tally.Candidate
	freezeAt                                     time.Duration
	dueAt                                        time.Duration
	frozen, in, lowered, closed, cleared, sealed bool
	// out is set if the mixer has lost touch. It then keeps silent, as if it had failed, and others account for it.
	out bool
	// passed counts the deadlines at which it has been in touch.
	passed int

	pledge wire.Pledge
	// own is the term of the balance, and reported the sum of all that this mixer has reported.
	own, reported seal.Term
	// token is the balance's as last reported.
	token    float64
	consents uint8
	partners []partner
	// early holds calls that came before the ledger was frozen.
	early  []call
	doubts int // reported so far
}

type call struct {
	wire.Peer
	keys uint32
}

// partner is a mixer that this one has booked lines with.
type partner struct {
	wire.Peer
	executors wire.Executors
	// lagging has a bit for each of those that may lack a record, as of the latest line.
	lagging uint8
	heir    wire.Address
	// own is the sum of the keys of the lines with it when the ledger was frozen. Bequests add lines later.
	own uint32
	// heard is set by its call, and keys is then the sum of its own lines with this mixer.
	heard bool
	keys  uint32
	// closed is set once the lines are accounted for, and vouched once the partner's hand-ins are.
	closed, vouched bool
	term            seal.Term // of the lines, each by itself, which covers any subset of them
}

// vouchedBy takes the word of the executor at a place, unless that one may lack a record.
func (p *partner) vouchedBy(place int) {
	p.vouched = p.vouched || place < wire.MaxExecutors && p.lagging>>place&1 == 0
}

func (r *rollCall) partner(id wire.NodeID) *partner {
	for i := range r.partners {
		if r.partners[i].ID == id {
			return &r.partners[i]
		}
	}
	return nil
}

func (m *Mixer) sealing(r *rollCall) wire.Sealing {
	head := m.head()
	head.Attempt = r.candidate.Attempt
	return wire.Sealing{Head: head, Candidate: r.candidate.ID}
}

func (m *Mixer) about(ward wire.NodeID) wire.About {
	return wire.About{Sealing: m.sealing(m.roll), Ward: ward}
}

func (r *rollCall) loose(v *tally.Vector, token float64) seal.Term {
	return seal.Loose(r.totals.Residual(v, token), token)
}

func (m *Mixer) lineTerm(r *rollCall, n *line) seal.Term {
	return r.loose(m.net(n), n.token(r.candidate.Rank))
}

// handInsTerm is for the records of a mixer, with the token that it began with.
func (m *Mixer) handInsTerm(r *rollCall, id wire.NodeID, records []wire.Record) seal.Term {
	return r.loose(m.sum(records...), tokenIn(wire.Amount{Rank: m.rankOf(id), Token: 1}, r.candidate.Rank))
}

// report puts a term into the sketch under a name that others who report the same would use, or else 0.
func (m *Mixer) report(r *rollCall, t seal.Term, name uint64) {
	if name == 0 {
		name = m.env.Rand.Uint64()
	}
	r.reported = r.reported.Plus(t)
	r.Add(t, wire.Hash(name, uint64(r.candidate.ID)))
}

// reportChanges reports what has entered the balance since it was last reported.
func (m *Mixer) reportChanges(r *rollCall) {
	token := m.token(r.candidate.Rank) - r.token
	m.report(r, seal.Held(r.totals.Residual(m.since, token), token), 0)
	m.since.Reset()
	r.token += token
	m.noteHolding(r)
}

// noteHolding names the records for an auditor. Those of a mixer that has mixed with nobody are in no candidate but its own.
func (m *Mixer) noteHolding(r *rollCall) {
	if r.token > 0 || len(r.partners) > 0 {
		m.node.Holding(m.epoch, r.candidate.Result.Side, m.own.records)
	}
}

func (m *Mixer) stepRollCall(r *rollCall) {
	e := m.env
	if !r.frozen {
		if slices.ContainsFunc(m.lines, func(n line) bool { return n.state == setAside }) && !e.Due(r.freezeAt) {
			return
		}
		m.freeze(r)
	}
	if r.out || r.cleared {
		return
	}
	if !r.in && bits.OnesCount8(r.consents)+1 >= m.executors.Majority() && e.Mesh() < r.Close {
		m.enter(r)
	}
	if !r.in {
		if r.out = e.Reached(r.Close); !r.out && e.Every(&r.dueAt, r.Hop) {
			m.pledge(r)
		}
		return
	}
	if !r.closed && (!r.has(func(p partner) bool { return !p.closed }) || e.Reached(r.Close) && m.inTouch(r)) {
		m.closeLines(r)
	}
	if r.closed && r.has(func(p partner) bool { return !p.vouched }) && e.Reached(r.Forfeit) && m.inTouch(r) {
		m.report(r, seal.Boundless, 0) // a partner is gone with all its executors
		m.clear(r)
	}
	if r.closed && !r.has(func(p partner) bool { return !p.vouched }) {
		m.clear(r)
	}
	if !r.cleared && !r.out && e.Every(&r.dueAt, r.Hop) {
		m.retry(r)
	}
}

func (r *rollCall) has(is func(partner) bool) bool { return slices.ContainsFunc(r.partners, is) }

// inTouch is asked at a deadline, before a peer's silence is held against it. A mixer that is not drops out.
func (m *Mixer) inTouch(r *rollCall) bool {
	unheard := r.in && len(r.partners) >= manyPartners && !r.has(func(p partner) bool { return p.heard })
	r.out = r.out || unheard || !r.InTouch(m.env)
	return !r.out
}

// freeze fixes the lines that the roll call is about, and the bond for them.
func (m *Mixer) freeze(r *rollCall) {
	m.takeBack()
	m.noteRound()
	m.reportDoubts(r)
	r.frozen, r.token, m.since = true, m.token(r.candidate.Rank), m.layout.NewVector()
	var moved seal.Term
	for i := range m.lines {
		n := &m.lines[i]
		if n.got.Half == nil {
			continue
		}
		term := m.lineTerm(r, n)
		if moved = moved.Plus(term); n.state != booked {
			continue
		}
		if r.partner(n.partner.ID) == nil {
			r.partners = append(r.partners, partner{Peer: n.partner, executors: n.executors})
		}
		p := r.partner(n.partner.ID)
		p.own, p.term, p.lagging = p.own+n.key, p.term.Plus(term), n.lagging
	}
	r.own = seal.Held(seal.WithRounding(r.totals.Residual(m.balance, r.token), moved), r.token)
	slices.SortStableFunc(r.partners, func(a, b partner) int { return cmp.Compare(slices.Max(b.term[:]), slices.Max(a.term[:])) })
	r.pledge = r.bond(r.own.Plus(r.reported))
	r.pledge.HandIns = m.handInsTerm(r, m.env.ID, m.own.records).Pack()
	for _, c := range r.early {
		m.noteCall(r, c)
	}
}

func (m *Mixer) pledge(r *rollCall) {
	r.pledge.Sealing = m.sealing(r)
	for place, addr := range m.executors {
		if r.consents>>place&1 == 0 || r.in {
			m.env.Send(addr, &r.pledge)
		}
	}
}

// bond is for some terms and the lines that are open. A partner whose lines are within the allowance is not worth a surety.
func (r *rollCall) bond(base seal.Term) (pledge wire.Pledge) {
	for _, p := range r.partners {
		switch {
		case p.closed:
		case len(pledge.Sureties) < wire.MaxSureties && slices.Max(p.term[:]) > seal.Allowance*r.token:
			pledge.Sureties = append(pledge.Sureties, wire.Surety{Partner: p.Addr, Lines: p.own, Term: p.term.Pack()})
		default:
			base = base.Plus(p.term)
		}
	}
	pledge.In, pledge.Base = r.in, base.Pack()
	return pledge
}

func (m *Mixer) retry(r *rollCall) {
	e := m.env
	if !r.lowered && e.Mesh() >= r.Suspect.Add(-r.Hop*3/2) {
		// The executors need not call those who have answered.
		r.lowered, r.pledge = true, r.bond(r.reported)
		m.pledge(r)
	}
	for i := range r.partners {
		p := &r.partners[i]
		if !p.closed && p.heir.Valid() {
			m.bequeath(p)
		}
		if p.vouched && (p.closed || p.heir.Valid()) {
			continue
		}
		e.Send(p.Addr, &wire.Call{Sealing: m.sealing(r), Lines: p.own, Ask: true})
		if e.Mesh() < r.Suspect {
			continue
		}
		for _, addr := range p.executors {
			e.Send(addr, &wire.Inquiry{About: m.about(p.ID)})
		}
		// This mixer may be one of them, and its own address may not work from inside.
		if w := m.ward(p.ID); w != nil && m.answersFor(w) {
			p.vouchedBy(w.place)
		}
	}
}

func (m *Mixer) onConsent(c *wire.Consent) {
	if c.Given && int(c.Place) < len(m.executors) {
		m.roll.consents |= 1 << c.Place
	}
}

// enter joins the seal, which no heir of this mixer's now can.
func (m *Mixer) enter(r *rollCall) {
	r.in, r.dueAt, m.admitted = true, max(m.env.Now+r.Hop*3/2, m.env.Clock.Instant(r.Reached)+r.Hop), int(m.attempt)
	m.report(r, r.own, 0)
	m.noteHolding(r)
	// Estates from before are in that balance, so their executors need not wait for a mixer that may yet fail.
	for _, w := range m.wards {
		if w.estate != nil {
			m.reportEstate(r, w)
		}
	}
	for i := range r.partners {
		p := &r.partners[i]
		m.env.Send(p.Addr, &wire.Call{Sealing: m.sealing(r), Lines: p.own})
		m.match(r, p)
	}
}

func (m *Mixer) onCall(from wire.Peer, c *wire.Call) {
	r := m.roll
	caller := call{from, c.Lines}
	if c.Ward != 0 {
		if caller.Peer = (wire.Peer{ID: c.Ward}); !c.Ask {
			m.onSuretyMet(c)
			return
		}
	}
	if !r.frozen {
		if len(r.early) < maxLines {
			r.early = append(r.early, caller)
		}
		return
	}
	m.noteCall(r, caller)
	if r.in && c.Ask {
		reply := wire.Call{Sealing: m.sealing(r), Ward: c.Ward}
		if p := r.partner(caller.ID); p != nil {
			reply.Lines = p.own
		}
		m.env.Send(from.Addr, &reply)
	}
}

func (m *Mixer) noteCall(r *rollCall, c call) {
	if p := r.partner(c.ID); p != nil && !p.heard {
		if p.heard, p.keys, p.vouched = true, c.keys, true; c.Addr.Valid() {
			p.Addr, r.Peers = c.Addr, append(r.Peers, c.Addr)
		}
		m.match(r, p)
	}
}

// match closes the lines with a partner that has called. Each end reports the lines that the other may lack.
func (m *Mixer) match(r *rollCall, p *partner) {
	if !r.in || !p.heard || p.closed {
		return
	}
	p.closed = true
	excess := p.own - p.keys
	if n := m.unmatched(p.Peer, excess); n != nil {
		m.report(r, m.lineTerm(r, n), 0)
	} else if excess != 0 && !slices.ContainsFunc(m.lines, func(n line) bool { return n.state != booked && n.key == -excess }) {
		m.report(r, p.term, 0)
	}
}

// unmatched is the one line that a partner lacks, if that explains an excess of keys. The partner may in turn have one that this mixer took back.
func (m *Mixer) unmatched(partner wire.Peer, excess uint32) *line {
	n := m.find(partner.ID, excess)
	for i := 0; n == nil && excess != 0 && i < len(m.lines); i++ {
		if back := &m.lines[i]; back.state != booked && back.partner.Addr == partner.Addr {
			n = m.find(partner.ID, excess+back.key)
		}
	}
	return n
}

func (m *Mixer) closeLines(r *rollCall) {
	r.closed = true
	for i := range r.partners {
		if p := &r.partners[i]; !p.closed {
			p.closed, p.heir = true, wire.Address{}
			m.report(r, p.term, 0)
		}
	}
}

// clear releases the bond, by giving the executors a sketch that has all of this mixer's terms.
func (m *Mixer) clear(r *rollCall) {
	if r.cleared || m.gathering(r) {
		return
	}
	r.cleared = true
	m.reportChanges(r)
	to, clearance := []wire.Address(m.executors), m.clearance(r, m.env.ID)
	if slices.Max(r.reported[:]) >= weightyTerm {
		to = slices.Concat(to, r.Peers[:min(len(r.Peers), witnesses)])
	}
	for _, addr := range to {
		m.env.Send(addr, clearance)
	}
}

func (m *Mixer) clearance(r *rollCall, of wire.NodeID) *wire.Cleared {
	c := &wire.Cleared{About: m.about(of), In: true, Place: wire.MaxExecutors, Sketch: wire.Sketch(r.Sketch)}
	if w := m.ward(of); w != nil {
		c.In, c.Place, c.Keeper = w.isIn() || w.inSeal.byWard, uint8(w.place), w.inSeal.keeper
	}
	return c
}

func (m *Mixer) onStanding(from wire.Peer, s *wire.Standing) {
	r := m.roll
	if w := m.ward(s.Ward); w != nil && s.Consented && int(s.Place) < len(w.executors) {
		w.inSeal.consents |= 1 << s.Place
	}
	p := r.partner(s.Ward)
	if p == nil || !r.in {
		return
	}
	if p.vouchedBy(int(s.Place)); s.Heir && !p.closed && !p.heir.Valid() {
		p.heir = from.Addr
		m.bequeath(p)
	}
}

// bequeath sends an absent partner's heir the lines with that partner.
func (m *Mixer) bequeath(p *partner) {
	for i := range m.lines {
		if n := &m.lines[i]; n.partner.ID == p.ID && n.state == booked {
			m.env.Send(p.heir, &wire.Bequest{About: m.about(p.ID), Key: n.key, Gave: n.gave, Got: n.got, Executors: m.executors})
		}
	}
}

func (m *Mixer) onCleared(from wire.Peer, c *wire.Cleared) {
	r := m.roll
	r.Merge(&c.Sketch)
	if w := m.ward(c.Ward); w != nil {
		s := &w.inSeal
		if s.cleared, s.byWard = true, s.byWard || c.In; s.keeper == 0 && c.Keeper != 0 {
			s.keeper, s.checked = c.Keeper, s.checked && w.heirID == c.Keeper
		}
	}
	p := r.partner(c.Ward)
	if p == nil || !r.in {
		return
	}
	p.vouched = p.vouched || c.In
	p.vouchedBy(int(c.Place))
	switch {
	case !c.Heir || p.heard:
	case c.Lines == m.keysWith(p.ID):
		p.closed = true
		for i := range m.lines {
			if n := &m.lines[i]; n.partner.ID == p.ID && n.state == booked {
				n.partner, n.executors, n.lagging = from, c.Executors, 0
			}
		}
	case !p.closed && !p.heir.Valid():
		p.heir = from.Addr
		m.bequeath(p)
	}
}

// isFrozen reports whether the ledger is closed to exchanges.
func (r *rollCall) isFrozen() bool { return r != nil && r.frozen }

// stayOut keeps the mixer out of a roll call that it has just heard of.
func (m *Mixer) stayOut(r *rollCall) { r.out = true }

func (m *Mixer) onSeal(r *rollCall, from wire.Peer, swap *wire.Seal) {
	if reply := r.OnSeal(m.env, swap); reply != nil && !r.out {
		reply.Sealing = m.sealing(r)
		m.env.Send(from.Addr, reply)
	}
}
