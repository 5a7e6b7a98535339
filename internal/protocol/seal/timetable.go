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
	// Forfeit is when an executor reports the bond of a mixer that has not closed.
	Forfeit meshtime.Time
	// Final is when the last term has been reported.
	Final meshtime.Time
	// Swaps is how many sketches a mixer must fetch after Final before it trusts its own.
	Swaps int
}

// spareSwaps follow the log3 of the mixers that push-pull gossip needs to reach half of them.
// Each squares the share that lacks a term, or at least divides it by ten while loss is under 10%.
const spareSwaps = 7

// Witnesses get a term at once if it is reported after Forfeit.
const Witnesses = 12

// NewTimetable is for a candidate issued at a time among about 2^depth mixers.
func NewTimetable(issued meshtime.Time, hop time.Duration, depth uint8) Timetable {
	// A flood with a fan-out of three takes 0.63 steps for each doubling, and a step a third of a hop.
	reached := issued.Add(2*hop + hop*time.Duration(depth)/4)
	after := func(hops int) meshtime.Time { return reached.Add(time.Duration(hops) * hop) }
	return Timetable{
		Hop: hop, Reached: reached, Suspect: after(3), Estate: after(8), Close: after(10), Forfeit: after(12), Final: after(15).Add(hop / 2),
		Swaps: (2*int(depth)+2)/3 + spareSwaps,
	}
}

// Overdue is when the swaps, at two a hop, have had half as long again as they need.
func (t Timetable) Overdue() meshtime.Time {
	return t.Final.Add(t.Hop * time.Duration(t.Swaps) * 3 / 4)
}
