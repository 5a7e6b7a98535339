package env

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// stalls is the latest run of pauses of the process. They lie under an epoch apart, so an epoch that touches the run touches one of them.
type stalls struct {
	stalledFrom, stalledUntil time.Duration
	// longUntil is the end of the last that has put the router out.
	longUntil time.Duration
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

// NoteLongStall says that the pause up to an instant has surely lasted over E/4.
func (e *Env) NoteLongStall(until time.Duration) { e.longUntil = until }

// MayHaveRun reports whether the process is older than an epoch, and no pause since is known to have lasted over E/4.
// One is timed from the last call, so after an idle slot a pause of E/6 keeps the router from being counted.
func (e *Env) MayHaveRun(epoch meshtime.EpochID) bool {
	return e.Clock.At(max(e.Born, e.longUntil)) <= e.Schedule.End(epoch-2)
}
