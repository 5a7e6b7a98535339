// Package agenda holds the one-off questions that a router knows. It spreads them and their stops (spread.go),
// gives the router's replies to each pass, and fetches what a pass has found (findings.go). Only stops are saved.
package agenda

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/query"
	"tidepool.example/tidepool/internal/rider"
)

const (
	// A question that wants one answer is asked in eagerPasses running, and given up after onceEpochs.
	eagerPasses, onceEpochs = 3, 4
	// keptFor is how long an answer can be read after its question has ended.
	keptFor = 15 * time.Minute
	// Beyond maxKeptBytes no question is started, and beyond twice that none is taken from a peer. A run and a stop are reckoned at runBytes and stopBytes.
	maxKeptBytes, runBytes, stopBytes = 1 << 20, 512, 48
)

// Agenda is one router's.
type Agenda struct {
	env    *env.Env
	net    *overlay.Net
	pacer  *overlay.Pacer
	verify func(document []byte) (*mesh.Ask, error)
	runs   []*run // by First, then ID
	stops  []stop
	untold []untold
	// fetches and held are for the last half epoch.
	fetches []fetch
	held    []held
}

type run struct {
	protocol.Run
	// own is set on the router that it was given to.
	own bool
	// stoppedAt is the newest epoch that had opened when it was stopped, or 0. settled is set once it has the one answer that it wants.
	stoppedAt protocol.EpochID
	settled   bool
	// answered is the epoch of its Answer, moved along with any leap since, or 0.
	answered protocol.EpochID
	// query is the question as it was last understood, under the revision fitted.
	query      *query.Query
	fitted     *mesh.Revision
	tableBytes int
}

// New returns an empty agenda. A nil verify takes no question from a peer.
func New(e *env.Env, net *overlay.Net, pacer *overlay.Pacer, verify func(document []byte) (*mesh.Ask, error)) *Agenda {
	return &Agenda{env: e, net: net, pacer: pacer, verify: verify}
}

// opened is the newest epoch for which routers have begun to submit.
func (a *Agenda) opened() protocol.EpochID {
	epoch, _ := a.env.EpochOf(a.env.Current())
	return epoch
}

// apart is the number of ids from one answer of a question to the next: half an epoch.
func (a *Agenda) apart() protocol.EpochID { return protocol.EpochID(a.env.Steps() / 2) }

func (a *Agenda) newRun(ask *mesh.Ask, id uint32, first protocol.EpochID) *run {
	interval := time.Duration(a.apart()) * a.env.Step
	answers := protocol.EpochID((cmp.Or(ask.For, onceEpochs*a.env.Epoch)-1)/interval + 1)
	return &run{Run: protocol.Run{Ask: ask, ID: id, First: first, Last: first + (answers-1)*a.apart()}}
}

// running reports whether a run has an epoch to come, from one on.
func (r *run) running(from protocol.EpochID) bool { return r.stoppedAt == 0 && r.Last >= from }

func (a *Agenda) running(from protocol.EpochID) (runs []*run) {
	for _, r := range a.runs {
		if r.running(from) {
			runs = append(runs, r)
		}
	}
	return runs
}

// admitted lists the runs that an epoch has room for.
func (a *Agenda) admitted(epoch protocol.EpochID) (runs []*run) {
	for _, r := range a.runs {
		if r.First <= epoch && epoch <= r.Last && len(runs) < rider.MaxRunning {
			runs = append(runs, r)
		}
	}
	return runs
}

// due lists those of them that are asked in it.
func (a *Agenda) due(epoch protocol.EpochID) []*run {
	return slices.DeleteFunc(a.admitted(epoch), func(r *run) bool { return !a.asks(r, epoch) })
}

func (a *Agenda) asks(r *run, epoch protocol.EpochID) bool {
	return (epoch-r.First)%a.apart() == 0 || r.For == 0 && epoch-r.First < eagerPasses
}

func (a *Agenda) find(id uint32) *run {
	if at := slices.IndexFunc(a.runs, func(r *run) bool { return r.ID == id }); at >= 0 {
		return a.runs[at]
	}
	return nil
}

func (a *Agenda) known(id uint32) bool { return a.find(id) != nil || a.stopped(id) }

func (a *Agenda) add(r *run) {
	a.runs = append(a.runs, r)
	slices.SortFunc(a.runs, func(a, b *run) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.ID, b.ID)) })
}

func (a *Agenda) keptBytes() int {
	size := stopBytes * len(a.stops)
	for _, r := range a.runs {
		size += runBytes + len(r.Document) + r.tableBytes
	}
	return size
}

// Start takes an operator's question under the revision in force, and leaves it time to spread. One that is running already is not started again.
func (a *Agenda) Start(ask *mesh.Ask, revision *mesh.Revision) (id uint32, err error) {
	e := a.env
	q, err := query.ParseSigned(ask, revision.Questions)
	if err != nil {
		return 0, err
	}
	for _, r := range a.running(a.opened()) {
		if !r.settled && bytes.Equal(r.Document, ask.Document) {
			return r.ID, nil
		}
	}
	first, _ := e.EpochOf(e.Opened(e.Mesh.Add(e.Part(spreadPart))))
	first++
	switch now := time.Unix(0, int64(e.Mesh)).UTC(); {
	case now.After(ask.Expires):
		return 0, fmt.Errorf("the question's signature expired at %s UTC, and mesh time is %s; sign it again", ask.Expires.Format(time.DateTime), now.Format(time.DateTime))
	case len(a.running(first)) >= rider.MaxRunning:
		return 0, fmt.Errorf("%d questions are running, which is the limit; `tidepool ask --list` shows them, and `--stop` ends one", rider.MaxRunning)
	case a.keptBytes() >= maxKeptBytes:
		return 0, errors.New("the questions of the last 15 minutes fill the room that a router has for their answers; ask again once the oldest are forgotten")
	}
	// Routers that are given one text in the same step come to the same id.
	for id = uint32(wire.Hash(uint64(crc32.ChecksumIEEE(ask.Document)), uint64(first))); a.known(id); {
		id++
	}
	r := a.newRun(ask, id, first)
	r.own, r.query, r.fitted = true, q, revision
	a.add(r)
	return id, nil
}

// Replies are the router's entries for an epoch, and the questions that they are for. It misses one that it does not understand.
func (a *Agenda) Replies(epoch protocol.EpochID, revision *mesh.Revision, record mesh.Record) (entries []byte, heard []uint32) {
	for _, r := range a.runs {
		// A stop may come from a router that has seen the question void a moment earlier.
		if r.Void == nil && r.fitted != revision && (r.running(epoch) || r.stoppedAt+1 >= epoch) {
			a.fit(r, revision)
		}
	}
	for _, r := range a.due(epoch) {
		if r.fitted == revision {
			entries, heard = append(entries, r.query.Entry(r.ID, record, a.env.End(epoch), a.env.Rand.Uint32())...), append(heard, r.ID)
		}
	}
	return entries, heard
}

// Explain finds out at once which of some questions that a peer has just changed it has stopped for a revision. No reader then sees them end without a cause.
func (a *Agenda) Explain(changed []uint32, revision *mesh.Revision) {
	for _, id := range changed {
		if r := a.find(id); r != nil && r.stoppedAt != 0 && r.Void == nil && r.fitted != revision {
			a.fit(r, revision)
		}
	}
}

// fit ends a question that a revision has left without meaning. One that the router has never understood goes on, since it may be the router that is behind.
func (a *Agenda) fit(r *run, revision *mesh.Revision) {
	switch q, err := query.ParseSigned(r.Ask, revision.Questions); {
	case err == nil:
		r.query, r.fitted = q, revision
	case r.fitted != nil && revision.Supersedes(r.fitted):
		r.Void = fmt.Errorf("revision %d has left the question without meaning: %w", revision.Number, err)
		a.Stop(r.ID)
		r.Last = min(r.Last, a.opened()-1)
	}
}

// Runs returns a copy of each, the newest first.
func (a *Agenda) Runs() (runs []protocol.Run) {
	for _, r := range slices.Backward(a.runs) {
		runs = append(runs, a.describe(r))
	}
	return runs
}

func (a *Agenda) describe(r *run) protocol.Run {
	run, next := r.Run, max(r.First, a.opened()+1)
	run.Ended = r.settled || r.answered >= r.Last || r.Void != nil || r.Last < r.First || next > r.Last+a.apart()+1
	run.Queued = !run.Ended && next <= r.Last && !slices.Contains(a.admitted(next), r)
	return run
}

// Leap moves every run along with mesh time, by whole half epochs, so that routers which have leapt a little differently still ask in the same ones.
func (a *Agenda) Leap(by time.Duration) {
	ids := protocol.EpochID(by.Round(time.Duration(a.apart())*a.env.Step) / a.env.Step)
	for _, r := range a.runs {
		for _, epoch := range []*protocol.EpochID{&r.First, &r.Last, &r.stoppedAt, &r.answered} {
			if *epoch != 0 {
				*epoch += ids
			}
		}
	}
	a.fetches, a.held = nil, nil
}

// Step sends what is due, and forgets what is long over.
func (a *Agenda) Step(keepers func() []overlay.Route) {
	e := a.env
	a.stops = slices.DeleteFunc(a.stops, func(s stop) bool { return e.Now > s.neededUntil })
	if len(a.runs) == 0 {
		a.fetches, a.held, a.untold = nil, nil, nil
		return
	}
	over := a.opened() - protocol.EpochID(keptFor/e.Step) - 1
	a.runs = slices.DeleteFunc(a.runs, func(r *run) bool { return max(r.Last, r.stoppedAt) < over })
	a.retell()
	a.refetch(keepers)
}
