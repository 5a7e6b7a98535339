package protocol

import (
	"errors"
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/agenda"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/query"
	"tidepool.example/tidepool/internal/rider"
	"tidepool.example/tidepool/internal/tally"
)

// Run is a one-off question, with its newest answer.
type Run struct {
	*mesh.Ask
	ID uint32
	// It is asked in epochs from First to Last. A stop brings Last nearer.
	First, Last   EpochID
	Queued, Ended bool
	// Void says how a revision has left the question without meaning, if one has.
	Void error
	// Answer is nil until the first.
	Answer *Answer
}

// Answer is what one pass has found for a question. It is immutable.
type Answer struct {
	// Result is the standing answer of that pass, and gives it its epoch and scope.
	*Result
	// Count is that of the routers which it covers. Holding names them for an Auditor.
	Count   tally.Number
	Holding uint64
	// Complete is set if another pass could add nothing.
	Complete bool
	// Table unpacks it. It may return nil.
	Table func() *rider.Table
	// Bound is the seal's, if mixers have found it.
	Bound rider.Bound
}

// RunOf is a run of the mixers' agenda as it is served.
func RunOf(r agenda.Run[*Result]) Run {
	run := Run{Ask: r.Ask, ID: r.ID, First: r.First, Last: r.Last, Queued: r.Queued, Ended: r.Ended}
	if a := r.Answer; a != nil {
		count := tally.LayoutOf(a.Result.Revision.Questions).Count(a.Result.Totals)
		run.Answer = &Answer{a.Result, count, a.Side, a.Complete, func() *rider.Table { return a.Finding().Table() }, a.Bound}
	}
	return run
}

// Listener is a Host that wants each answer to a one-off question as it comes, as the simulator's checker does.
type Listener interface {
	// Replied gives the record that the router hands in for an epoch, and the questions that it has heard.
	Replied(e EpochID, record mesh.Record, questions []uint32)
	Answered(Run)
}

// Ask takes a verified one-off question from an operator, and spreads it.
func (n *Node) Ask(now Instant, ask *mesh.Ask) (id uint32, err error) {
	n.advance(now)
	defer n.step()
	if !n.sampler.Joined() {
		return 0, errors.New("this router has not joined the mesh, so it has nobody to ask")
	}
	if _, err := query.ParseSigned(ask, n.revisions.For(n.coming().epoch).Questions); err != nil {
		return 0, err
	}
	if id, err = n.agenda.Start(&n.env, ask); err == nil {
		n.agenda.ReadUnder(id, n.revisions.For(n.coming().epoch-1))
	}
	return id, err
}

// StopAsking ends a one-off question in the whole mesh.
func (n *Node) StopAsking(now Instant, id uint32) {
	n.advance(now)
	n.agenda.Stop(&n.env, id)
	n.step()
}

// Stop is what a router keeps of a question that was cut short.
type Stop = agenda.Stop

// Stops lists those that are to outlast a restart.
func (n *Node) Stops() []Stop { return n.agenda.Stops(&n.env) }

// ResumeStops takes back what an earlier process has listed.
func (n *Node) ResumeStops(stops []Stop) { n.agenda.Restore(stops) }

// Asks returns the one-off questions that are running or have lately ended, the newest first.
func (n *Node) Asks() []Run {
	var runs []Run
	for i, run := range n.agenda.Runs(&n.env) {
		runs = append(runs, RunOf(run))
		if r := n.revisions.For(run.Last + 1); run.CutShort && r.Number > 0 && EpochID(r.FromEpoch) <= run.Last+1 {
			if err := run.Misfit(r); err != nil {
				runs[i].Void = fmt.Errorf("revision %d has left the question without meaning: %w", r.Number, err)
			}
		}
	}
	return runs
}

func (n *Node) replies(e EpochID, revision *mesh.Revision) string {
	record := n.record.Dated(n.Moment(n.env.Now))
	n.agenda.EndVoid(&n.env, e, revision)
	entries, heard := n.agenda.Entries(&n.env, e, revision.Questions, record)
	if listener, ok := n.host.(Listener); ok {
		listener.Replied(e, revision.Questions.Current(record, e.End(time.Duration(n.env.Schedule))), heard)
	}
	if len(heard) > 0 {
		n.env.BeginRidden(e, EpochID(parts{n}.Memory().Epoch))
	}
	return entries
}

func (n *Node) newestServed() (served agenda.Served[*Result], ok bool) {
	if o := n.newest(n.env.Now); o != nil {
		return agenda.Served[*Result]{Epoch: o.epoch, Side: o.result.Candidate, Result: o.result}, true
	}
	return served, false
}

func (n *Node) stepAsks() {
	if n.agenda.Idle() {
		return
	}
	n.agenda.Spread(&n.env, n.presence.Links)
	if served, ok := n.newestServed(); ok {
		n.agenda.Fetch(&n.env, served, n.passes[served.Epoch%2].client.Mixer.Addr, submitting{n}.Link)
	}
}

func (n parts) Found(m *wire.Findings) { n.onFindings(wire.Peer{}, m) }

func (n *Node) onFindings(from wire.Peer, m *wire.Findings) {
	served, ok := n.newestServed()
	if !ok {
		return
	}
	for _, run := range n.agenda.OnFindings(&n.env, from.Addr, m, served) {
		n.agenda.ReadUnder(run.ID, served.Result.Revision)
		if listener, ok := n.host.(Listener); ok {
			listener.Answered(RunOf(run))
		}
	}
}
