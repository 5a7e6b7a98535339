package agenda

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// stop is remembered for as long as a router that has missed it could go on with the question. That is timed by uptime, so it holds however the clocks are set.
type stop struct {
	id          uint32
	neededUntil time.Duration
	// once is set if the question wanted one answer, and answered if it had that.
	once, answered bool
}

func (a *Agenda) stopped(id uint32) bool {
	return slices.ContainsFunc(a.stops, func(s stop) bool { return s.id == id })
}

// Stop ends a question with the passes that have opened, and reports whether it was running.
func (a *Agenda) Stop(id uint32) bool {
	e, r, opened := a.env, a.find(id), a.opened()
	if r == nil || !r.running(opened+1) {
		return false
	}
	a.stops = append(a.stops, stop{id, e.Now + time.Duration(r.Last-opened)*e.Step + e.Epoch, r.For == 0, r.settled})
	last := opened
	for last >= r.First && !a.asks(r, last) {
		last--
	}
	r.stoppedAt, r.Last = opened, max(last, r.First-1)
	return true
}

// Stops lists those that the next process is to know.
func (a *Agenda) Stops() (stops []protocol.Stop) {
	e := a.env
	for _, s := range a.stops {
		if left := s.neededUntil - e.Now; left > 0 && !s.answered {
			stops = append(stops, protocol.Stop{ID: s.id, Until: protocol.EpochID(e.Date(a.opened() + protocol.EpochID(left/e.Step))), Once: s.once, Left: left})
		}
	}
	return stops
}

// Restore takes back what Stops has listed. Earlier releases did not say how long was left.
func (a *Agenda) Restore(stops []protocol.Stop) {
	for _, s := range stops {
		a.stops = append(a.stops, stop{id: s.ID, neededUntil: a.env.Now + max(cmp.Or(s.Left, mesh.MaxAskFor), keptFor), once: s.Once})
	}
}
