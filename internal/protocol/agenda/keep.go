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
	maxKeptBytes, runBytes, stopBytes = 1 << 20, 512, 32
)

// stop is what remains of a forgotten run, for as long as a router that has missed its end could go on with it.
type stop struct {
	id          uint32
	last, until meshtime.EpochID
}

func (a *Agenda[R]) findStop(id uint32) *stop {
	for i := range a.stops {
		if a.stops[i].id == id {
			return &a.stops[i]
		}
	}
	return nil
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
			a.stops = append(a.stops, stop{r.ID, r.Last, r.until})
		}
		return over
	})
	a.stops = slices.DeleteFunc(a.stops, func(s stop) bool { return s.until+1 < coming(e) })
	if a.Idle() {
		*a = Agenda[R]{stops: a.stops, offset: a.offset}
	}
}
