package agenda

import (
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// FollowLeap moves every run with mesh time, so that each has as many passes left as it had: none, if it has ended.
func (a *Agenda[R]) FollowLeap(e *env.Env) {
	s := e.Schedule
	// Each is the last epoch whose pass has started.
	was, is := s.Ended(a.offset.Add(e.Now)-s.PassStart(0)), s.Ended(e.Mesh()-s.PassStart(0))
	for _, r := range a.runs {
		r.move(is - was)
		r.retellAt = e.Now + s.Part(1) // a link on another time may have refused it
	}
	for i := range a.stops {
		if s := &a.stops[i]; !s.restored {
			s.last, s.Until = s.last+is-was, s.Until+is-was
		}
	}
	a.offset, a.spreadAt = e.Clock.At(0), 0
}

func (r *Run[R]) move(ids meshtime.EpochID) {
	r.First, r.Last, r.until, r.answered = r.First+ids, r.Last+ids, r.until+ids, r.answered+ids
}

func (r *Run[R]) moved() meshtime.EpochID { return r.First - r.origin }
