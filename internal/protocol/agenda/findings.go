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

// A router asks fetchTries times, and each peer triesInARow, since only one peer's fragments add up. The one that was given a question goes on.
const fetchTries, triesInARow = 12, 3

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
}

func (f *fetch) has(side uint64) bool { return f.findings != nil && f.findings.Side == side }

// Fetch asks for a result's findings if they are due: the router's mixer first, and then its links.
func (a *Agenda[R]) Fetch(e *env.Env, served Served[R], mixer wire.Address, link func() wire.Address) {
	wanted := false
	if a.side != served.Side {
		a.side, a.tries, a.source, a.fetchAt = served.Side, 0, mixer, 0
	}
	for _, r := range a.runs {
		wanted = wanted || r.First <= served.Epoch && served.Epoch <= r.Last && (a.tries < fetchTries || r.own)
	}
	if !wanted || a.has(served.Side) || !e.Every(&a.fetchAt, e.Patience()*time.Duration(1+a.tries/triesInARow)) {
		return
	}
	if !a.source.Valid() || a.tries > 0 && a.tries%triesInARow == 0 {
		a.source = link()
	}
	if a.tries++; a.source.Valid() {
		e.SendRevisions(a.source, &wire.Findings{Side: served.Side})
	}
}

// OnFindings answers a peer that asks for findings, or takes those of the served result. It returns the runs that have a new answer.
func (a *Agenda[R]) OnFindings(e *env.Env, from wire.Address, m *wire.Findings, served Served[R]) (answered []Run[R]) {
	if m.Candidate == "" && a.has(m.Side) {
		e.SendRevisions(from, a.findings)
	}
	if m.Candidate == "" || m.Side != served.Side || a.has(m.Side) || a.Idle() {
		return nil
	}
	a.findings = m
	for place, finding := range seal.FindingsOf(m) {
		r := a.find(finding.ID)
		if r == nil || r.settled || served.Epoch > r.Last || r.Answer != nil && r.Answer.Epoch == served.Epoch && r.Answer.Complete {
			continue
		}
		r.Answer = &Answer[R]{served, finding.Bound, finding.Complete(), m, place}
		if r.settled = r.For == 0 && r.willDo(); r.settled && r.own {
			a.Stop(e, r.ID)
		}
		answered = append(answered, a.describe(e, r))
	}
	return answered
}

// willDo asks less of the one answer with each pass: in the second it may lack routers, and in the third figures.
func (r *Run[R]) willDo() bool {
	passes := r.Answer.Epoch - r.First + 1
	return r.Answer.Complete || passes == 2 && r.Answer.Bound.Gap <= 1 || passes > 2
}
