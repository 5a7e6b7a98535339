package seal

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// Timetable holds the deadlines of one roll call and seal. They follow from the candidate
// alone, so all mixers share them and nobody waits for one router past them.
type Timetable struct {
	Hop time.Duration
	// Reached is when the candidate should have reached every mixer.
	Reached meshtime.Time
	// Suspect is when a silent mixer is looked for at its executors, who may then choose an heir.
	Suspect meshtime.Time
	// Estate is when an heir reports what it has been left.
	Estate meshtime.Time
	// Close is when a mixer reports the lines that are still open.
	Close meshtime.Time
	// Forfeit is when an executor reports for each ward that has not cleared, and the audit begins.
	Forfeit meshtime.Time
	// Final is when the audit ends, with an infinite term for each report that it has not found.
	Final meshtime.Time
	// Swaps is how many sketches a mixer must fetch after Final before it trusts its own, and Round the time between them.
	Swaps int
	Round time.Duration
}

const (
	// Witnesses get a term at once if it is reported after Close. From there push-pull gossip doubles its holders in each round, at a loss of 10%.
	Witnesses = 16
	// spareSwaps cover a slow start and the last mixers. spread_test.go derives the chance that is left.
	spareSwaps = 5
)

// NewTimetable is for a candidate issued at a time among about 2^depth mixers.
func NewTimetable(issued meshtime.Time, hop time.Duration, depth uint8) Timetable {
	// A flood with a fan-out of three takes 0.63 steps for each doubling, and a step a third of a hop.
	reached := issued.Add(2*hop + hop*time.Duration(depth)/4)
	after := func(hops int) meshtime.Time { return reached.Add(time.Duration(hops) * hop) }
	return Timetable{
		Hop: hop, Reached: reached, Suspect: after(3), Estate: after(8), Close: after(10), Forfeit: after(12), Final: after(15).Add(hop / 2),
		Swaps: int(depth) + spareSwaps, Round: hop / 3,
	}
}

// AllowFor makes a round as long as a packet takes, where the hop has reached its limit and no longer follows the round trip.
func (t *Timetable) AllowFor(roundTrip time.Duration) {
	t.Round = min(max(t.Round, roundTrip/2), t.Hop*3/4)
}

// Overdue is when the swaps have had half as long again as they need.
func (t Timetable) Overdue() meshtime.Time {
	return t.Final.Add(t.Round * time.Duration(t.Swaps) * 3 / 2)
}
