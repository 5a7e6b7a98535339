package engine

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/halves"
	"tidepool.example/tidepool/internal/engine/outcome"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/seat"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// answers is what the router serves.
type answers struct {
	// results are the last keep, oldest first.
	results []*protocol.Result
	keep    int
	// pending is the newest answer that has come, until it is served or may not be.
	pending *protocol.Result
	// settledBefore is the last settled pass that the router knew of when that came.
	settledBefore wire.Pass
	// leftOut is how many routers had taken part in its pass, and were out.
	leftOut uint32
	// foreign is set if the router had been in another ring until then.
	foreign bool
	// shown is the id of the last result, which outlasts a change of time.
	shown protocol.EpochID
	// counted is set if the newest result covers the router, and everCounted once any has.
	counted, everCounted bool
	// withheld is why the router has not served the newest answer, and took how long after its end that came.
	withheld  protocol.Reason
	took      time.Duration
	stalledAt time.Duration
}

// conclude makes an outcome of a pass's total.
func (n *Node) conclude(s *shift, total *halves.Mass) {
	e, p := &n.env, s.desk.Pass
	n.noteTurn(s)
	was := ring.Later(total.Ring, n.chain.Ring())
	if was.Pass >= p {
		was = total.Ring
	}
	if n.chain.Ring().Pass >= p || was.Pass >= p {
		return
	}
	friendless := n.net.Known()+len(n.seat.Seeds) == 0
	alone := friendless || n.net.Alone()
	// A pass that ends late may be about an epoch from before the silence.
	heard := alone && !friendless && e.Mesh.Add(-n.net.Quiet()) > e.Time(p).Add(e.Blur()-e.Epoch)
	is := ring.Next(e.Schedule, was, ring.Census{
		Pass: p, Routers: total.Routers, Deaf: total.Deaf, Lossy: total.Lossy, Shape: total.Shape, Flawed: total.Flawed || heard, Alone: alone, Current: e.Current(),
		Late: time.Duration(e.Mesh-e.Closes(p)) > n.overdue(s)*3/4,
	})
	var answer outcome.Answer
	if last := n.chain.Newest(); last != nil {
		answer = last.Answer
	}
	if epoch, answers := e.EpochOf(p); answers && is.Run != 0 && !total.Mixed {
		layout := tally.LayoutOf(total.Revision.Questions)
		totals := layout.Round(total.Sure, total.Doubted)
		if auditor, _, ok := n.auditor(p); ok {
			auditor.Concluded(epoch, totals.Digest(), s.pass.Digest)
		}
		// Joiners are given without bounds, to within 1% of the count.
		if total.Sure.Count() == 0 && total.Doubted.Count() == 0 || layout.Count(totals).Served && 100*total.Doubted.Joining() <= total.Sure.Count() {
			answer = outcome.Answer{Pass: p, Revision: total.Revision, Totals: totals, Verdict: n.decideLabel(epoch, totals, &total.News)}
		}
	}
	e.Tracef("ends pass %d: %d sure, %d doubted, %d joining, %d deaf, flawed %v: %+v", p, total.Sure.Count(), total.Doubted.Count(), total.Sure.Joining(), total.Deaf, total.Flawed, is)
	if alone && is.Size <= 1 {
		n.log.Alone(is)
	}
	if n.keeping.sides, n.keeping.sidesOf = nil, p; is.Run != 0 {
		n.keeping.sides = n.sideAnswers(p, total)
	}
	n.take(outcome.New(is, answer))
	n.serve(p)
	if own := n.keeping.sides[n.log.Return(e.Schedule, p).Side]; own != nil {
		n.serveSide(p, own)
	}
}

// hearOutcome takes what came with a round trip to a keeper, which is nothing if that has no newer outcome. It reports whether all is in order.
// One from another ring is only taken from the router's own seat.
func (n *Node) hearOutcome(m *wire.Outcome, about wire.Pass, ownSeat bool) bool {
	if m == nil {
		n.prove(n.chain.Ring())
		return true
	}
	o, mine := n.chain.Decode(n.questions.Find, m, about), n.chain.Ring()
	switch kin := o != nil && ring.Kin(o.Ring, mine); {
	case o == nil:
		n.chain.Distrust()
		return false
	case mine.Pass == 0:
		n.take(o)
	case kin && (o.Ring.Pass > mine.Pass || o.Ring.Pass == mine.Pass && n.chain.Newest().Pass == 0), ownSeat && (!kin || forked(o.Ring, mine)):
		n.take(o)
	case kin:
		n.prove(mine)
	default:
		return false
	}
	return true
}

// agree has a keeper whose passes have stopped take the later memory of its kin. Keepers that know their ring by two names never swap.
func (n *Node) agree(theirs wire.Ring) {
	mine := n.chain.Ring()
	if n.seat.Role() != seat.Keeper || ring.Working(n.env.Schedule, mine, n.env.Current()) || !ring.Kin(theirs, mine) {
		return
	}
	if ring.Later(mine, theirs).Name != mine.Name {
		n.take(outcome.New(theirs, outcome.Answer{}))
	}
}

// forked reports whether each of two memories has a pass that the other's ring never had.
func forked(a, b wire.Ring) bool { return !ring.InPast(a, b) && !ring.InPast(b, a) }

// take goes on to an outcome.
func (n *Node) take(o *outcome.Outcome) {
	before := n.chain.Newest()
	if before == nil || o.Pass > before.Pass || !ring.Kin(o.Ring, before.Ring) {
		n.answers.pending, n.answers.settledBefore = n.resultOf(o), ring.Settled(n.chain.Ring())
		n.answers.leftOut, n.answers.foreign = leftOut(o), before != nil && forked(o.Ring, before.Ring)
	}
	n.chain.Add(o, n.seat.Role() == seat.Keeper)
	if n.prove(o.Ring); o.Ring.Run != 0 {
		n.clock.Counted(n.env.Now, o.Ring.Size)
	}
	n.seat.Concluded()
	if o.Ring.Run != 0 { // until then it may be a splinter of any mesh
		n.net.Largest = n.seat.Largest
	}
	n.seat.Member = n.seat.Member || o.Ring.Size > 1
	for _, s := range n.keeping.shifts {
		if s.desk.Pass > o.Ring.Pass {
			s.desk.Announce()
		}
	}
}

// prove notes that the router has just been in touch with a ring.
func (n *Node) prove(r wire.Ring) {
	if standing := n.log.Prove(n.env.Schedule, r, n.env.Mesh); standing != wire.In && n.env.Trace != nil {
		n.env.Tracef("was away, and has standing %d by %+v", standing, r)
	}
}

func leftOut(o *outcome.Outcome) uint32 {
	if o.Pass == 0 {
		return 0
	}
	sure, doubted, joining := o.Totals.Routers()
	return o.Ring.Size - min(sure+doubted+joining, o.Ring.Size)
}

// resultOf labels an outcome's answer. It is nil if there is none to serve.
func (n *Node) resultOf(o *outcome.Outcome) *protocol.Result {
	epoch, _ := n.env.EpochOf(o.Pass)
	if o.Pass <= o.Ring.Renamed { // none, or one from before the ring had its name
		return nil
	}
	sure, _, joining := o.Totals.Routers()
	r := &protocol.Result{Epoch: epoch, Revision: o.Revision, Side: sideOf(o.Ring), Candidate: o.Totals.Digest(), Joining: joining, Totals: o.Totals}
	if !n.hearLabel(r, o) || sure == 0 {
		return nil
	}
	n.date(r)
	return r
}

// sideOf ends as the name does.
func sideOf(r wire.Ring) uint64 { return wire.Hash(uint64(r.Name))<<16 | uint64(uint16(r.Name)) }

// serve shows the pending answer, if the router may. It has just had a round trip with its seat in a pass.
func (n *Node) serve(reached wire.Pass) {
	e, a := &n.env, &n.answers
	r := a.pending
	if r == nil || reached < e.PassOf(r.Epoch) { // it may have been cut off one way since
		return
	}
	p := e.PassOf(r.Epoch)
	own := n.entered.find(p)
	held := own != nil && own.held
	away, alone := n.log.Away(e.Schedule, p)
	a.pending, a.withheld = nil, protocol.ReasonApart
	switch newest := n.newest(); {
	case newest != nil && newest.Epoch >= r.Epoch, n.expired(r.Epoch, e.Now):
		return
	case !held && a.settledBefore != 0 && n.chain.Ring().Fell > a.settledBefore: // it may have been on the larger side of a short cut
		return
	case !held && (p < e.Current()-1 || a.foreign): // it may have been cut off from those routers then, or be now
		return
	case away && r.Epoch <= a.shown: // it has answered that id for itself, on a clock that was ahead
		return
	case away && (own == nil || own.standing != wire.Out && own.standing != wire.Joining): // the answer may hold it
		return
	case away && (!alone || !nearlyWhole(r) || a.leftOut > max(1, r.UsualCount/50)): // it may have been with a side that has an answer of its own
		return
	case a.leftOut > 0 && n.log.Rejoining(e.Schedule, p): // some of that side may have come back later
		return
	}
	r.Uncovered = away
	n.noteAnswered(r)
	n.show(r, held && own.standing == wire.In)
}

// show makes a result the newest.
func (n *Node) show(r *protocol.Result, counted bool) {
	e, a := &n.env, &n.answers
	a.counted, a.withheld, a.took = counted, protocol.ReasonNone, time.Duration(e.Mesh-e.Time(e.PassOf(r.Epoch)))
	a.everCounted, a.shown = a.everCounted || counted, r.Epoch
	n.seat.Young = n.seat.Young && !counted
	a.results = append(slices.Delete(a.results, 0, max(len(a.results)+1-a.keep, 0)), r)
	n.log.Answered()
	n.host.Serving(r)
}

// nearlyWhole reports whether an answer lacks no more of the mesh than one router, or than the 1% with which one may be cut off and yet serve it.
// Among a few, nothing tells the mesh from a side of it.
func nearlyWhole(r *protocol.Result) bool {
	sure, _, _ := r.Totals.Routers()
	return sure > 4 && sure+max(1, sure/125) >= r.UsualCount
}

func (n *Node) newest() *protocol.Result {
	if results := n.answers.results; len(results) > 0 {
		return results[len(results)-1]
	}
	return nil
}

// expired allows for a clock that is behind.
func (n *Node) expired(epoch protocol.EpochID, now protocol.Instant) bool {
	e := &n.env
	return max(n.clock.At(now), e.Mesh).Add(min(n.clock.Lag(now), e.Part(4))+e.Part(120)) >= e.Time(e.PassOf(epoch)).Add(e.Epoch)
}

// Latest implements protocol.Answering.
func (n *Node) Latest(now protocol.Instant) (*protocol.Result, protocol.Refusal) {
	if r := n.newest(); r != nil && !n.expired(r.Epoch, now) {
		return r, protocol.Refusal{}
	}
	return nil, n.refusal(now, n.env.EndedBy(n.MeshTime(now)))
}

// ResultFor implements protocol.Answering.
func (n *Node) ResultFor(now protocol.Instant, epoch protocol.EpochID) (*protocol.Result, protocol.Refusal, bool) {
	if i := slices.IndexFunc(n.answers.results, func(r *protocol.Result) bool { return r.Epoch == epoch }); i >= 0 {
		return n.answers.results[i], protocol.Refusal{}, true
	}
	e := &n.env
	ended, started := e.EndedBy(n.MeshTime(now)), e.Time(e.PassOf(epoch)) > n.log.Started()
	over := e.PassOf(epoch) <= n.chain.Ring().Pass || epoch < ended-protocol.EpochID(e.Steps()/4)
	return nil, n.refusal(now, epoch), over && started && epoch > ended-protocol.EpochID(n.answers.keep)
}

func (n *Node) refusal(now protocol.Instant, epoch protocol.EpochID) protocol.Refusal {
	next := n.env.End(n.env.EndedBy(n.MeshTime(now).Add(-n.answers.took)) + 1)
	return protocol.Refusal{Epoch: epoch, Reason: n.reason(), RetryIn: next.Add(n.answers.took).Sub(n.MeshTime(now))}
}

// reason is why the router has no newer answer.
func (n *Node) reason() protocol.Reason {
	e, o := &n.env, n.chain.Newest()
	switch {
	case !n.seat.Joined && n.questions.OtherQuestions > 0:
		return protocol.ReasonOutOfStep
	case !n.seat.Joined && !n.seat.Member:
		return protocol.ReasonNotJoined
	case n.net.Queued():
		return protocol.ReasonOverloaded
	case n.newest() == nil && e.Since(n.born) < e.Epoch+e.Part(2):
		return protocol.ReasonStarting
	case n.seat.Searching():
		return protocol.ReasonSearching
	case o == nil || !ring.Working(e.Schedule, o.Ring, e.Current()):
		return protocol.ReasonUnfinished
	case o.Ring.Run == 0:
		return protocol.ReasonSearching
	case n.revisedLate():
		return protocol.ReasonRevisedLate
	case o.Ring.Pass-o.Pass >= e.Passes(e.Step):
		return protocol.ReasonDoubt
	case n.answers.withheld != protocol.ReasonNone:
		return n.answers.withheld
	}
	return protocol.ReasonUnfinished
}
