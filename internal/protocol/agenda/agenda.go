// Package agenda holds the one-off questions that a router knows. Only their stops are saved. It spreads them over the links
// (spread.go), gives the router's replies to each pass, fetches what the pass has found (findings.go), and keeps those that have ended (keep.go).
package agenda

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/query"
	"tidepool.example/tidepool/internal/rider"
)

const (
	// A question that wants one answer is given up after onceIDs.
	onceIDs = 8
	// maxLive allows for those that were given to different routers at once.
	maxLive = 2 * rider.MaxRunning
	// A question begins at most aheadIDs after the coming epoch, by the clock of a router that is a little behind.
	aheadIDs = 2
	// A text that is stopped and given again before the same pass begins a pass later. If that id is taken too, it has the next, of at most maxStarts.
	maxStarts = 256
)

// Run is a question, and the epochs in which it is asked. R is the node's result of a pass.
type Run[R any] struct {
	*mesh.Ask
	ID uint32
	// Last only ever comes nearer. Both move with a leap of mesh time, and origin, which was First when the run began, does not.
	First, Last, origin meshtime.EpochID
	// Answer is the newest, or nil.
	Answer *Answer[R]
	// answered is its epoch, moved with the leaps since.
	answered meshtime.EpochID
	// Queued, Ended and CutShort are set only in the copies that leave the package. The last is for one that ended with more to ask.
	Queued, Ended, CutShort bool
	// Void is for the node to say how a revision has left the question without meaning.
	Void error
	// until is Last as it was signed, and shortenedAt when that last came nearer.
	until       meshtime.EpochID
	shortenedAt time.Duration
	// fitted is the last revision that the question was given or has made sense under, or nil.
	fitted *mesh.Revision
	// proven is set once that is known to have the question's units. Until then the router may be behind.
	proven bool
	// own is set on the router that it was given to, and settled once it has the one answer that it wants.
	own, settled bool
	links        []link
	retellAt     time.Duration
}

// Agenda is ready when zero.
type Agenda[R any] struct {
	runs     []*Run[R] // by origin, then ID
	stops    []stop
	spreadAt time.Duration
	// linked is the number of the router's links.
	linked int
	// offset is how far mesh time was ahead of the router's uptime, before any leap that has not been followed.
	offset meshtime.Time
	fetch
}

func coming(e *env.Env) meshtime.EpochID { return e.Schedule.Ended(e.Mesh()) + 1 }

// firstAfter is the first epoch whose pass starts after some time from now.
func firstAfter(e *env.Env, d time.Duration) meshtime.EpochID {
	id := coming(e)
	if e.Mesh().Add(d) >= e.Schedule.PassStart(id) {
		id++
	}
	return id
}

func newRun[R any](e *env.Env, ask *mesh.Ask, first meshtime.EpochID) *Run[R] {
	ids := meshtime.EpochID(onceIDs)
	if ask.For > 0 {
		ids = meshtime.EpochID((ask.For-1)/e.Schedule.Part(2) + 1)
	}
	id, last := uint32(wire.Hash(uint64(crc32.ChecksumIEEE(ask.Document)), uint64(first))), first+ids-1
	return &Run[R]{Ask: ask, ID: id, First: first, Last: last, origin: first, until: last, retellAt: e.Now + retellAfter}
}

// beginsExpired reports whether the run began too late for its signature.
func (r *Run[R]) beginsExpired(e *env.Env) bool {
	return (r.origin - aheadIDs).End(time.Duration(e.Schedule)).After(r.Expires)
}

// live reports whether a pass of the run's is under way or still to come.
func (r *Run[R]) live(e *env.Env) bool { return r.Last+1 >= coming(e) }

// mayRunElsewhere is live for a router that has not heard of a stop.
func (r *Run[R]) mayRunElsewhere(e *env.Env) bool { return r.until+1 >= coming(e) }

func (a *Agenda[R]) find(id uint32) *Run[R] {
	for _, r := range a.runs {
		if r.ID == id {
			return r
		}
	}
	return nil
}

func (a *Agenda[R]) taken(id uint32) bool { return a.find(id) != nil || a.findStop(id) != nil }

// lasting counts the runs that last until an epoch.
func (a *Agenda[R]) lasting(until meshtime.EpochID) (count int) {
	for _, r := range a.runs {
		if r.Last >= until {
			count++
		}
	}
	return count
}

func (a *Agenda[R]) add(e *env.Env, r *Run[R]) {
	a.offset = e.Clock.At(0)
	place, _ := slices.BinarySearchFunc(a.runs, r, func(a, b *Run[R]) int { return cmp.Or(cmp.Compare(a.origin, b.origin), cmp.Compare(a.ID, b.ID)) })
	a.runs, a.spreadAt = slices.Insert(a.runs, place, r), 0
}

// Start takes an operator's question, and leaves it a slot to spread. One that is running already is not started again.
func (a *Agenda[R]) Start(e *env.Env, ask *mesh.Ask) (id uint32, err error) {
	a.forget(e)
	for _, r := range a.Runs(e) {
		if !r.Ended && r.Last >= r.until && string(r.Document) == string(ask.Document) {
			return r.ID, nil
		}
	}
	r := newRun[R](e, ask, firstAfter(e, e.Schedule.SlotLength()))
	if later := newRun[R](e, ask, r.First+1); a.taken(r.ID) && !a.taken(later.ID) && !later.beginsExpired(e) {
		r = later
	}
	starts := 0
	for ; a.taken(r.ID); starts++ {
		r.ID++
	}
	switch now := time.Unix(0, int64(e.Mesh())).UTC(); {
	case now.After(ask.Expires):
		return 0, fmt.Errorf("the question's signature expired at %s UTC, and mesh time is %s; sign it again", ask.Expires.Format(time.DateTime), now.Format(time.DateTime))
	case starts >= maxStarts:
		return 0, fmt.Errorf("this question has been stopped %d times since the last pass; give it again after the next", maxStarts)
	case a.lasting(r.First) >= rider.MaxRunning:
		return 0, fmt.Errorf("%d questions are running, which is the limit; `tidepool ask --list` shows them, and `--stop` ends one", rider.MaxRunning)
	case a.keptBytes() >= maxKeptBytes:
		return 0, errors.New("the questions of the last 15 minutes fill the room that a router has for their answers; ask again once the oldest are forgotten")
	}
	r.own = true
	a.add(e, r)
	return r.ID, nil
}

// Stop ends a question with the passes that have started. Said again, it is told to every link again.
func (a *Agenda[R]) Stop(e *env.Env, id uint32) {
	if r := a.find(id); r != nil {
		a.shorten(e, r, firstAfter(e, 0)-1)
		r.links, a.spreadAt = nil, 0
	}
}

func (a *Agenda[R]) shorten(e *env.Env, r *Run[R], last meshtime.EpochID) {
	if last < r.Last {
		r.Last, r.shortenedAt, r.links, a.spreadAt = last, e.Now, nil, 0
	}
}

// in lists the runs that an epoch's pass has room for.
func (a *Agenda[R]) in(id meshtime.EpochID) (runs []*Run[R]) {
	for _, r := range a.runs {
		if r.First <= id && id <= r.Last && len(runs) < rider.MaxRunning {
			runs = append(runs, r)
		}
	}
	return runs
}

// Runs returns a copy of each, the newest first.
func (a *Agenda[R]) Runs(e *env.Env) (runs []Run[R]) {
	for _, r := range slices.Backward(a.runs) {
		runs = append(runs, a.describe(e, r))
	}
	return runs
}

func (a *Agenda[R]) describe(e *env.Env, r *Run[R]) Run[R] {
	run, next := *r, max(r.First, coming(e))
	run.Ended = r.settled || !r.live(e) || r.Last < r.First || r.Answer != nil && r.answered >= r.Last
	run.CutShort = run.Ended && r.Last < r.until && !r.settled
	run.Queued = !run.Ended && next <= r.Last && !slices.Contains(a.in(next), r)
	return run
}

// Misfit says how a revision leaves the question without the meaning that it has had here, if it does.
func (r *Run[R]) Misfit(revision *mesh.Revision) error {
	q, err := query.ParseSigned(r.Ask, revision.Questions)
	if err != nil || !r.proven {
		return err
	}
	return q.MeansAsUnder(r.fitted.Questions)
}

// ReadUnder notes the revision that an operator saw on giving a question, or that of its first answer.
func (a *Agenda[R]) ReadUnder(id uint32, revision *mesh.Revision) {
	if r := a.find(id); r != nil && !r.proven {
		r.fitted, r.proven = revision, true
	}
}

// EndVoid ends the questions that a pass's revision has left without meaning. One that the router has never understood goes on, since it may be the router that is behind.
func (a *Agenda[R]) EndVoid(e *env.Env, id meshtime.EpochID, revision *mesh.Revision) {
	for _, r := range a.in(id) {
		if r.fitted == revision {
			continue
		}
		switch {
		case r.Misfit(revision) == nil:
			r.fitted = revision
		case r.fitted != nil && revision.Supersedes(r.fitted):
			a.shorten(e, r, id-1)
		}
	}
}

// Entries are the router's replies for one pass. It misses a question that it does not understand.
func (a *Agenda[R]) Entries(e *env.Env, id meshtime.EpochID, fields *mesh.Questions, record mesh.Record) (joined string, heard []uint32) {
	var entries strings.Builder
	for _, r := range a.in(id) {
		if q, err := query.ParseSigned(r.Ask, fields); err == nil {
			entries.WriteString(q.Entry(r.ID, record, id.End(time.Duration(e.Schedule)), e.Rand.Uint32()))
			heard = append(heard, r.ID)
		}
	}
	return entries.String(), heard
}

// Idle reports whether the router knows no question. It then has nothing to do.
func (a *Agenda[R]) Idle() bool { return len(a.runs) == 0 }
