package agenda

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// Findings travel apart from the outcome, which so stays as small as it was. A router fetches them only for a result that it serves.

// fetch is for one of the router's results whose findings it lacks.
type fetch struct {
	result  *protocol.Result
	tries   int
	fetchAt time.Duration
}

// held are the findings of a pass.
type held struct {
	pass wire.Pass
	*wire.Findings
}

// Open reports whether any router may want an epoch's findings. Only the one that was given a question can say that it has its answer.
func (a *Agenda) Open(epoch protocol.EpochID) bool {
	return slices.ContainsFunc(a.due(epoch), func(r *run) bool { return !r.settled || r.stoppedAt == 0 })
}

func (a *Agenda) wants(epoch protocol.EpochID) bool {
	return slices.ContainsFunc(a.due(epoch), func(r *run) bool { return !r.settled })
}

// Served begins to fetch the findings of a result, if it has any. A router that was given the question goes first.
func (a *Agenda) Served(result *protocol.Result) {
	if !a.wants(result.Epoch) {
		return
	}
	f := fetch{result: result, fetchAt: a.env.Now}
	if !a.waiting(result.Epoch) {
		f.fetchAt += a.env.Within(a.env.Period / 4)
	}
	a.fetches = append(a.fetches, f)
}

func (a *Agenda) waiting(epoch protocol.EpochID) bool {
	return slices.ContainsFunc(a.due(epoch), func(r *run) bool { return r.own && !r.settled })
}

// refetch asks the keepers in turn, ever more slowly, for half an epoch.
func (a *Agenda) refetch(keepers func() []overlay.Route) {
	e, oldest := a.env, a.opened()-a.apart()
	a.held = slices.DeleteFunc(a.held, func(h held) bool { return h.pass < e.PassOf(oldest) })
	a.fetches = slices.DeleteFunc(a.fetches, func(f fetch) bool { return f.result.Epoch < oldest || !a.wants(f.result.Epoch) })
	for i := range a.fetches {
		f := &a.fetches[i]
		wait := a.net.Timeout() << min(1+f.tries, 8)
		if a.waiting(f.result.Epoch) {
			wait = a.net.Timeout() * time.Duration(2+f.tries)
		}
		if !e.Every(&f.fetchAt, min(wait, e.Period)) || f.tries > 0 && !a.net.Afford() {
			continue
		}
		if all := keepers(); len(all) > 0 {
			a.net.Send(all[(int(uint16(e.ID))+f.tries)%len(all)], e.PassOf(f.result.Epoch), &wire.WantFindings{})
		}
		f.tries++
	}
}

// Hold keeps the findings of a pass, for those that ask.
func (a *Agenda) Hold(p wire.Pass, m *wire.Findings) {
	if a.Held(p) == nil {
		a.held = append(a.held, held{p, m})
	}
}

// Held returns those of a pass, or nil.
func (a *Agenda) Held(p wire.Pass) *wire.Findings {
	if at := slices.IndexFunc(a.held, func(h held) bool { return h.pass == p }); at >= 0 {
		return a.held[at].Findings
	}
	return nil
}

// OnFindings takes those that are being fetched. It returns the runs that have a new answer, and those of the router's own that it has therefore stopped.
func (a *Agenda) OnFindings(p wire.Pass, m *wire.Findings) (answered []protocol.Run, stopped []uint32) {
	at := slices.IndexFunc(a.fetches, func(f fetch) bool { return a.env.PassOf(f.result.Epoch) == p && f.result.Side == m.Side })
	if at < 0 {
		return nil, nil
	}
	result := a.fetches[at].result
	a.fetches = slices.Delete(a.fetches, at, at+1)
	a.Hold(p, m)
	for _, table := range m.Tables {
		r := a.find(table.ID)
		if r == nil || r.settled || result.Epoch < max(r.First, r.answered+1) || result.Epoch > r.Last {
			continue
		}
		table.Bytes = slices.Clone(table.Bytes) // or it would keep those of the other questions alive
		r.Answer = &protocol.Answer{Result: result, Count: tally.CountOf(m.Sure, m.Doubted), Holding: m.Holding, Complete: table.Complete, Table: table.Unpack}
		r.answered = result.Epoch
		// Among many routers every pass lacks something, so only the first is held to be complete.
		r.settled, r.tableBytes = r.For == 0 && (table.Complete || result.Epoch > r.First), len(table.Bytes)
		if r.settled && r.own && a.Stop(r.ID) {
			stopped = append(stopped, r.ID)
		}
		answered = append(answered, a.describe(r))
	}
	return answered, stopped
}
