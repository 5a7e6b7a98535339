package protocol

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/tally"
)

// resultMessage is the outcome of a pass as it travels.
type resultMessage struct {
	pass      passTag
	wave      uint64
	questions uint32
	winners   winners
	present   uint32
	standing  standing
	// vouched says that the receiver's own report is in the total. Only then does
	// the total certainly cover the receiver's side, should a cut have come and gone.
	vouched     bool
	damaged     bool
	lacking     bool
	sure, doubt tally.Balance
	listed      listed
}

func (m *resultMessage) code(c *codec) {
	code32(c, &m.pass)
	code64(c, &m.wave)
	code32(c, &m.questions)
	for i := range m.winners {
		code32(c, &m.winners[i])
	}
	codeVarint(c, &m.present)
	m.standing.code(c)
	faded := m.standing.faded != 0
	codeFlags(c, &m.lacking, &m.damaged, &m.vouched, &faded)
	codeBytes(c, &m.sure)
	codeBytes(c, &m.doubt)
	if faded {
		codeVarint(c, &m.standing.faded)
	}
	if c.more(m.listed.digest != 0) {
		m.listed.code(c)
	}
}

// outcome is what a node knows of one epoch.
type outcome struct {
	epoch     EpochID
	reason    Reason  // why there is nothing to serve
	expected  bool    // the node was there for the pass, so it serves only the result of a wave that reached it
	wave      uint64  // that wave
	counted   bool    // in that wave's census
	forgave   bool    // it told that wave of an operator's word
	arrears   float64 // and of a stake that it had lost with its disk
	name      name    // that it gave in the roll call
	guessed   bool    // which only its disk had told it
	roster    *roster
	reachedAt Instant // when a wave or the result first reached it
	reachedBy uint64  // and which wave
	alarmed   bool
	message   *resultMessage
	result    *Result
	took      time.Duration
	serveAt   Instant
	expires   Instant
	shared    bool // the hold is over
}

func (o *outcome) reach(wave uint64, now Instant) {
	if o.reachedBy == 0 {
		o.reachedBy, o.reachedAt = wave, now
	}
}

func (o *outcome) refuse(why Reason) {
	o.reason, o.alarmed, o.message, o.result = why, true, nil, nil
}

// pull fetches a result that did not come down the tree from a link that has it.
type pull struct {
	epoch EpochID
	from  address
	watch watch
}

func (n *Node) findOutcome(e EpochID) *outcome {
	for _, o := range n.outcomes {
		if o.epoch == e {
			return o
		}
	}
	return nil
}

// outcomeFor returns an epoch's outcome, making it if need be. The list is oldest first.
func (n *Node) outcomeFor(e EpochID) *outcome {
	if o := n.findOutcome(e); o != nil {
		return o
	}
	o := &outcome{epoch: e, reason: ReasonUnfinished}
	if len(n.outcomes) > 0 && n.outcomes[0].epoch > e {
		n.outcomes = slices.Insert(n.outcomes, 0, o)
	} else {
		n.outcomes = appendBounded(n.outcomes, o, n.keepResults+1)
	}
	return o
}

// conclude turns the mixers' total into the result.
func (p *pass) conclude(total *report) {
	if why := total.census.flaw(); why != ReasonNone {
		p.raise(why)
		return
	}
	k := &total.census
	v := k.judge(p.epoch, p.node.schedule)
	// A node whose links all lie on its own side may have missed a short cut. On a
	// side of under one in a thousand there are none such; on a larger one, no node is sure.
	// Nor may a total be served whose label hangs on those in doubt.
	sure, doubt := total.sure.Weight(), total.doubt.Weight()
	if k.shaken > k.present/1000 || !k.before.partition() && !v.standing.partition() && v.lacking(sure) != v.lacking(sure+doubt) {
		total = &report{doubt: p.layout.Sum(total.sure, total.doubt)}
	}
	m := &resultMessage{
		pass: p.tag(), wave: p.wave.id, questions: uint32(p.revision.Digest), winners: p.mixer.winners,
		present: k.present, standing: v.standing,
		vouched: p.phase == phaseFolded && p.place.parent == seatParent(p.mixer.seat),
		damaged: k.damaged(), lacking: v.lacking(total.sure.Weight()), sure: total.sure, doubt: total.doubt,
	}
	if v.roster != nil {
		m.listed = listed{digest: v.roster.digest, roster: v.roster, unfound: sure > 0 && k.unfound(v.roster)}
		if before := k.call.roster; before != nil && !k.call.differs {
			m.listed.shorten(before)
		}
	}
	p.node.takeResult(p.epoch, m)
}

func (n *Node) onResult(from origin, m *resultMessage) {
	// Across a one-way cut comes the result of a side that took this one for dead.
	if c := &n.courier; m.damaged && n.pull.from != from.addr {
		if c.id != from.id || c.pass != m.pass {
			*c = courier{id: from.id, pass: m.pass, since: n.now}
		}
		if !c.hears {
			c.waiting = m.clone()
			n.ping(from.addr)
			return
		}
	}
	n.send(from.addr, kindAck, (&ack{m.pass, kindResult}).code)
	if back := n.pass.tag() - m.pass; back <= 1 {
		n.takeResult(n.pass.epoch-EpochID(back), m.clone())
	}
}

func (m *resultMessage) clone() *resultMessage {
	kept := *m
	kept.sure, kept.doubt = slices.Clone(m.sure), slices.Clone(m.doubt)
	return &kept
}

// courier is the peer that has brought a result of a damaged pass, which waits until the peer proves that it hears this node.
type courier struct {
	id      NodeID
	pass    passTag
	since   Instant
	hears   bool
	waiting *resultMessage
}

// trustCourier follows up a peer's reply to a ping.
func (n *Node) trustCourier(from origin, sent stamp) {
	if c := &n.courier; c.waiting != nil && c.id == from.id && n.notBefore(sent, c.since) {
		m := c.waiting
		c.hears, c.waiting = true, nil
		n.onResult(from, m)
	}
}

func (n *Node) takeResult(e EpochID, m *resultMessage) {
	o, revision := n.outcomeFor(e), n.revisionFor(e)
	if o == n.pass.outcome {
		n.pass.noteWave()
	}
	layout := tally.LayoutOf(revision.Questions)
	if o.message != nil && (o.shared || o.message.vouched || !m.vouched) || o.alarmed || o.counted && o.wave != m.wave || m.questions != uint32(revision.Digest) ||
		layout.Check(m.sure) != nil || layout.Check(m.doubt) != nil {
		return
	}
	start := n.passStart(e)
	fetched := n.pull.epoch == e && !m.vouched // from a peer that has seen the hold out
	o.message, o.took = m, n.now-start
	o.reach(m.wave, n.now)
	o.serveAt = start + n.hold()
	if !fetched {
		o.serveAt = max(o.serveAt, n.now+2*n.timeout()) // an alarm may be just behind
	}
	if m.damaged && !fetched {
		// The wave may have met the damage late, and those it stranded need their time from then.
		o.serveAt = min(max(o.serveAt, n.now)+2*n.silence(), start+n.schedule.part(2)-n.schedule.part(16))
	}
	o.expires = n.instant(n.schedule.end(e)) + time.Duration(n.schedule)
	o.result = &Result{Epoch: e, Revision: revision, Partition: m.standing.partition() || m.lacking, Side: m.wave, Sure: m.sure, Doubt: m.doubt}
	if !o.counted && n.born > start {
		o.took = 0
	}
	if o == n.pass.outcome {
		n.pass.warnUncounted()
	}
}

// noteWave records which wave's result may count this node.
func (p *pass) noteWave() {
	if o := p.outcome; p.placed() || p.held() {
		o.wave, o.counted = p.wave.id, p.placed()
	}
}

// stepResult hands the result down the way that the reports came up.
func (p *pass) stepResult() {
	if p.outcome.message == nil {
		return
	}
	if p.node.outages.provedAt > max(p.start, 0) && (p.outcome.message.damaged || p.mayHaveStranded()) {
		p.raise(ReasonStraggler) // those given up for dead may only have been cut off, with neighbours that no one else knew of
		if p.outcome.message == nil {
			return
		}
	}
	for i := range p.wards {
		if w := &p.wards[i]; w.used {
			p.inform(w, 0)
		}
	}
}

// mayHaveStranded reports whether the result lacks someone, who may be a neighbour of this node's behind a cut.
func (p *pass) mayHaveStranded() bool {
	n, s := p.node, &p.outcome.message.standing
	return !n.thrifty() && (s.lately > 0 || s.partition()) && n.history.at(n.flood.slot).cut == cutWithOthers
}

// inform sends the result to a ward, or to its children if it has died since it reported.
func (p *pass) inform(w *ward, depth int) {
	if w.informed {
		return
	}
	switch p.node.poll(&w.watch, pushPatience) {
	case retry:
		p.node.send(w.addr, kindResult, p.outcome.message.code)
	case silent:
		for i := range p.wards {
			if child := &p.wards[i]; child.parent == w.id && !child.gone && depth < guardianCount {
				p.inform(child, depth+1)
			}
		}
	case waiting:
	}
}

// considerPull fetches the result that a link advertises, if it is news.
func (n *Node) considerPull(from address, epochByte uint8) {
	back := uint8(n.pass.epoch) - epochByte
	e := n.pass.epoch - EpochID(back)
	if back > 1 || e <= n.pull.epoch {
		return
	}
	if newest := n.newestShared(); newest != nil && newest.epoch >= e {
		return
	}
	if o := n.findOutcome(e); o == nil || o.message == nil && !o.alarmed {
		n.pull = pull{epoch: e, from: from}
	}
}

func (n *Node) shareResult(to address, tag passTag) {
	if o := n.newestShared(); o != nil && passTag(o.epoch) == tag {
		m := *o.message
		m.vouched = false
		if o.roster != nil {
			m.listed = listed{digest: m.listed.digest, roster: o.roster, unfound: m.listed.unfound}
		}
		n.send(to, kindResult, m.code)
	}
}
