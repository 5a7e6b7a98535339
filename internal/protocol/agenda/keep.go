package agenda

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// keptFor is how long an answer can be read after its question has ended.
	keptFor = 15 * time.Minute
	// maxKeptBytes holds the largest findings of every pass in that time, at the default epoch. Beyond it no question is started,
	// and beyond twice that none is taken from a peer. A run and a stop are reckoned at runBytes and stopBytes.
	maxKeptBytes, runBytes, stopBytes = 1 << 20, 512, 48
)

// Stop is what must outlast a restart of a run that was cut short, for as long as a router that has missed its end could go on with it.
type Stop struct {
	ID uint32 `json:"id"`
	// Until is the last epoch as it was signed. Once is set if only one answer was wanted, so that it would soon have ended anyway.
	Until meshtime.EpochID `json:"until"`
	Once  bool             `json:"once,omitempty"`
	// Left is how long that could last when the stop was listed. Unlike a date, it holds however the clocks are set.
	Left time.Duration `json:"left,omitempty"`
}

// stop is what remains of a forgotten run.
type stop struct {
	Stop
	// last is its last epoch, unless it comes from the disk. Its dates are then those of another process, and no leap moves them.
	last     meshtime.EpochID
	restored bool
}

// needed keeps a stop from the disk for all the time that it had left, since the clock may be another than the one that dated it.
func (s stop) needed(e *env.Env) bool {
	return s.Until+1 >= coming(e) || s.restored && e.Now < e.Born+max(s.Left, keptFor)
}

// listed has the time that is left now.
func (s stop) listed(e *env.Env) Stop {
	if s.restored {
		s.Left = max(0, e.Born+s.Left-e.Now)
	} else {
		s.Left = time.Duration(s.Until+2-coming(e)) * e.Schedule.Part(2)
	}
	return s.Stop
}

func (s stop) lastEpoch(e *env.Env) meshtime.EpochID {
	if s.restored {
		return firstAfter(e, 0) - 1
	}
	return s.last
}

func (r *Run[R]) stop() stop {
	return stop{Stop: Stop{ID: r.ID, Until: r.until, Once: r.For == 0}, last: r.Last}
}

func (a *Agenda[R]) findStop(id uint32) *stop {
	for i := range a.stops {
		if a.stops[i].ID == id {
			return &a.stops[i]
		}
	}
	return nil
}

// Stops lists those that the next process is to know.
func (a *Agenda[R]) Stops(e *env.Env) (stops []Stop) {
	for _, s := range a.stops {
		if s.needed(e) {
			stops = append(stops, s.listed(e))
		}
	}
	for _, r := range a.runs {
		if r.Last < r.until && r.mayRunElsewhere(e) && !r.settled {
			stops = append(stops, r.stop().listed(e))
		}
	}
	return stops
}

// Restore takes back what Stops has listed.
func (a *Agenda[R]) Restore(stops []Stop) {
	for _, s := range stops {
		a.stops = append(a.stops, stop{Stop: s, restored: true})
	}
}

func (a *Agenda[R]) keptBytes() int {
	size, counted := stopBytes*len(a.stops), map[*wire.Findings]bool{}
	for _, r := range a.runs {
		if size += runBytes + len(r.Document); r.Answer != nil && !counted[r.Answer.findings] {
			size, counted[r.Answer.findings] = size+len(r.Answer.findings.Candidate), true
		}
	}
	return size
}

// forget drops the runs that are long over.
func (a *Agenda[R]) forget(e *env.Env) {
	a.runs = slices.DeleteFunc(a.runs, func(r *Run[R]) bool {
		over := e.Mesh() > e.Schedule.End(r.Last+1).Add(keptFor) && (!r.mayRunElsewhere(e) || e.Now > r.shortenedAt+keptFor)
		if over && r.mayRunElsewhere(e) {
			a.stops = append(a.stops, r.stop())
		}
		return over
	})
	a.stops = slices.DeleteFunc(a.stops, func(s stop) bool { return !s.needed(e) })
	if a.Idle() {
		*a = Agenda[R]{stops: a.stops, offset: a.offset}
	}
}
