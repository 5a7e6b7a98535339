package agenda

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/rider"
	"tidepool.example/tidepool/internal/tally"
)

// Findings travel apart from the outcome, which so stays as small as it was. A router fetches them only for a result that it serves.

// fetch is for the newest of the router's results whose findings it lacks.
type fetch struct {
	// result is nil if there is none.
	result  *protocol.Result
	tries   int
	fetchAt time.Duration
	// held are the last findings that the router has had, those of the pass heldFor.
	held    *wire.Findings
	heldFor wire.Pass
}

// Wants reports whether an epoch may have an answer that the router lacks.
func (a *Agenda) Wants(epoch protocol.EpochID) bool {
	return slices.ContainsFunc(a.due(epoch), func(r *run) bool { return !r.settled })
}

// Served begins to fetch the findings of a result, if it has any. A router that was given the question goes first.
func (a *Agenda) Served(result *protocol.Result) {
	if e := a.env; a.Wants(result.Epoch) {
		a.result, a.tries, a.fetchAt = result, 0, e.Now
		if !a.waiting() {
			a.fetchAt += e.Within(e.Period / 4)
		}
	}
}

func (a *Agenda) waiting() bool {
	return slices.ContainsFunc(a.due(a.result.Epoch), func(r *run) bool { return r.own && !r.settled })
}

// refetch asks the keepers in turn, ever more slowly, for half an epoch.
func (a *Agenda) refetch(keepers func() []overlay.Route) {
	e := a.env
	if a.result == nil {
		return
	}
	p, wait := e.PassOf(a.result.Epoch), a.net.Timeout()<<min(1+a.tries, 8)
	if a.waiting() {
		wait = a.net.Timeout() * time.Duration(2+a.tries)
	}
	if a.result.Epoch+a.apart()+1 <= a.opened() {
		a.result = nil
	} else if e.Every(&a.fetchAt, min(wait, e.Period)) && (a.tries == 0 || a.net.Afford()) {
		if all := keepers(); len(all) > 0 {
			a.net.Send(all[(int(e.ID%60)+a.tries)%len(all)], p, &wire.WantFindings{})
		}
		a.tries++
	}
}

// Hold keeps the findings of a pass that the router has concluded itself.
func (a *Agenda) Hold(p wire.Pass, m *wire.Findings) {
	if p >= a.heldFor {
		a.held, a.heldFor = m, p
	}
}

// Held returns the last findings that the router has had, which may be nil, and their pass.
func (a *Agenda) Held() (wire.Pass, *wire.Findings) { return a.heldFor, a.held }

// OnFindings takes those that are being fetched. It returns the runs that have a new answer, and those of the router's own that it has therefore stopped.
func (a *Agenda) OnFindings(p wire.Pass, m *wire.Findings) (answered []protocol.Run, stopped []uint32) {
	result := a.result
	if m == nil || result == nil || p != a.env.PassOf(result.Epoch) || m.Side != result.Side {
		return nil, nil
	}
	a.result = nil
	a.Hold(p, m)
	for _, table := range m.Tables {
		r := a.find(table.ID)
		if r == nil || r.settled || result.Epoch < r.First || result.Epoch > r.Last {
			continue
		}
		table.Bytes = slices.Clone(table.Bytes) // or it would keep those of the other questions alive
		r.Answer = &protocol.Answer{Result: result, Count: tally.CountOf(m.Sure, m.Doubted), Holding: m.Holding, Complete: table.Grade == rider.Complete, Table: table.Unpack}
		// Each pass is asked less: the second may lack routers, and the third figures.
		r.settled, r.tableBytes = r.For == 0 && protocol.EpochID(rider.Complete-table.Grade) <= result.Epoch-r.First, len(table.Bytes)
		if r.settled && r.own && a.Stop(r.ID) {
			stopped = append(stopped, r.ID)
		}
		answered = append(answered, a.describe(r))
	}
	return answered, stopped
}
