package env

import "time"

// AffordableTrip is the part of an epoch that a round trip may take and still leave a pass the time for three attempts.
const AffordableTrip = 300

// NoteWake takes the moment at which the process gets to run. Round trips do not show a machine that holds its processes up only now and then,
// and a roll call at their pace takes each such mixer for dead. A wait of a slot is a pause, which no pace allows for.
func (e *Env) NoteWake(now time.Duration) {
	late, trip := now-max(e.Now, e.Next), e.Schedule.Part(AffordableTrip)
	if late >= e.Schedule.SlotLength() {
		return
	}
	if late > e.HopFor(0) && e.TurnPace() <= trip { // or a jam's slower pace would never lapse
		e.SlowTurns(trip)
	}
	if late > e.Schedule.Part(longestHop) {
		e.tardyUntil = max(e.tardyUntil, now+min(2*late, e.Schedule.SlotLength()))
	}
}

// Tardy reports whether the process has just waited for its core for longer than any hop. Its peers may be waiting as long,
// so for twice that time a packet that is late or missing says nothing of its line, its clock or the winner.
func (e *Env) Tardy() bool { return e.Now < e.tardyUntil }

// TardyUntil is when that ends.
func (e *Env) TardyUntil() time.Duration { return e.tardyUntil }
