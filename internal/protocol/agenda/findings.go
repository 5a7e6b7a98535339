package agenda

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/rider"
)

// Findings travel apart from the result, which so stays as small as it was. A router takes only those of the
// very candidate that it serves, so they have that one's epoch, scope and routers.

const (
	// A router asks fetchTries times, and each peer triesInARow, since only one peer's fragments add up.
	// The one that was given a question goes on so, and one with fewLinks, which may be waiting its turn at a hub, about once a slot.
	fetchTries, triesInARow, fewLinks = 12, 3, 3
	// A router sends findings in up to burstPackets at once. It has that many for each epoch, and unless it is
	// congested linkPackets more for each link, which take the longest findings to it in both passes, with retries.
	burstPackets, linkPackets = 4800, 170
)

// Served is the newest result that the node serves.
type Served[R any] struct {
	Epoch meshtime.EpochID
	// Side is the candidate's.
	Side   uint64
	Result R
}

// Answer is what a pass has found for one question.
type Answer[R any] struct {
	Served[R]
	Bound rider.Bound
	// Complete is as for a rider.Finding.
	Complete bool
	// The findings are kept as they travelled, which takes a small part of the room.
	findings *wire.Findings
	place    int
}

// Finding unpacks the answer.
func (a *Answer[R]) Finding() rider.Finding { return seal.FindingsOf(a.findings)[a.place] }

type fetch struct {
	// findings are the last that were taken.
	findings *wire.Findings
	// tries have been made for those of side, the last at source.
	side    uint64
	tries   int
	source  wire.Address
	fetchAt time.Duration
	// paidUntil is when the budget for sending them will be full again.
	paidUntil time.Duration
}

func (f *fetch) has(side uint64) bool { return f.findings != nil && f.findings.Side == side }

// Fetch asks for a result's findings if they are due: the router's mixer first, and then its links.
func (a *Agenda[R]) Fetch(e *env.Env, served Served[R], mixer wire.Address, link func() wire.Address) {
	wanted, own := false, false
	if a.side != served.Side {
		a.side, a.tries, a.source, a.fetchAt = served.Side, 0, mixer, 0
	}
	for _, r := range a.runs {
		if r.First <= served.Epoch && served.Epoch <= r.Last {
			wanted, own = true, own || r.own
		}
	}
	wanted = wanted && (a.tries < fetchTries || own || a.linked <= fewLinks)
	if !wanted || a.has(served.Side) || !e.Every(&a.fetchAt, e.Patience()*time.Duration(1+a.tries/triesInARow)) {
		return
	}
	if !a.source.Valid() || a.tries > 0 && a.tries%triesInARow == 0 {
		a.source = link()
	}
	if a.tries++; a.source.Valid() {
		e.SendRevisions(a.source, &wire.Findings{Side: served.Side})
	}
	if a.tries >= fetchTries && !own && a.linked <= fewLinks { // at random, so that a hub's routers come one after another
		a.fetchAt = e.Now + e.Schedule.SlotLength()/2 + e.Within(e.Schedule.SlotLength())
	}
}

func (a *Agenda[R]) sendFindings(e *env.Env, to wire.Address) {
	perEpoch := burstPackets
	if !e.Congested() {
		perEpoch += a.linked * linkPackets
	}
	e.SendPaced(&a.paidUntil, perEpoch, burstPackets, to, a.findings)
}

// OnFindings answers a peer that asks for findings, or takes those of the served result. It returns the runs that have a new answer.
func (a *Agenda[R]) OnFindings(e *env.Env, from wire.Address, m *wire.Findings, served Served[R]) (answered []Run[R]) {
	if m.Candidate == "" && a.has(m.Side) {
		a.sendFindings(e, from)
	}
	if m.Candidate == "" || m.Side != served.Side || a.has(m.Side) || a.Idle() {
		return nil
	}
	a.findings = m
	for place, finding := range seal.FindingsOf(m) {
		r := a.find(finding.ID)
		if r == nil || r.settled || served.Epoch > r.Last || r.Answer != nil && r.answered == served.Epoch && r.Answer.Complete {
			continue
		}
		r.Answer, r.answered = &Answer[R]{served, finding.Bound, finding.Complete(), m, place}, served.Epoch
		if r.settled = r.For == 0 && r.willDo(); r.settled && r.own {
			a.Stop(e, r.ID)
		}
		answered = append(answered, a.describe(e, r))
	}
	return answered
}

// willDo asks less of the one answer with each pass: in the second it may lack routers, and in the third figures.
func (r *Run[R]) willDo() bool {
	passes := r.answered - r.First + 1
	return r.Answer.Complete || passes == 2 && r.Answer.Bound.Gap <= 1 || passes > 2
}
