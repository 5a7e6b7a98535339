package env

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// stalls is the latest run of pauses of the process. They lie under an epoch apart, so an epoch that touches the run touches one of them.
type stalls struct {
	stalledFrom, stalledUntil time.Duration
}

// NoteStall says that the process has stood still for at least d, up to an instant.
func (e *Env) NoteStall(until, d time.Duration) {
	if from := until - d; e.stalls == (stalls{}) || from-e.stalledUntil >= e.Schedule.Part(1) {
		e.stalledFrom = from
	}
	e.stalledUntil = until
}

// StalledSince reports whether it has done so since an epoch began.
func (e *Env) StalledSince(epoch meshtime.EpochID) bool {
	return e.stalls != stalls{} && e.Clock.At(e.stalledUntil) > e.Schedule.End(epoch-2)
}

// StalledWithin reports whether it has done so in the last d.
func (e *Env) StalledWithin(d time.Duration) bool {
	return e.stalls != stalls{} && e.Now-e.stalledUntil < d
}

// StalledIn reports whether a pause has put the router in a blur for an epoch. That reaches E/30 past the end, of which E/120 is left for clock error.
func (e *Env) StalledIn(epoch meshtime.EpochID) bool {
	return e.StalledSince(epoch) && e.Clock.At(e.stalledFrom) < e.Schedule.End(epoch).Add(e.Schedule.Part(40))
}

// TimeStalls has a process that has lately stood still called in every half slot. A pause is timed from the last call,
// so after an idle slot one of E/6 would pass for one of E/4, which puts a router out.
func (e *Env) TimeStalls() {
	if e.StalledWithin(e.Schedule.Part(1)) {
		e.Due(e.Now + e.Schedule.SlotLength()/2)
	}
}
