package store

import "time"

// A day holds at most 22 writes of the state file: the burst, one overdrawn, and the 11 that are earned before it is over.
// That leaves 2 of a router's 24 daily flash writes, for the token and the history.
const (
	burst  = 10
	refill = 2 * time.Hour
)

// Urgency is how deep into the budget a write may dig: its value is the number of writes that it
// must leave for more urgent ones.
type Urgency int

// The urgencies. Only a new partition may take the last write, so the
// disk is never stuck saying "whole" on a side that has been cut off.
const (
	ForPartition    Urgency = 0
	ForWhole        Urgency = 1
	ForSettledCount Urgency = 1
	ForFirstContact Urgency = 2
	ForCount        Urgency = 4
	ForContacts     Urgency = 6
)

// forMark overdraws the budget by one. Only a write can bring back a mark that a wrong clock has set, and until then downtime earns nothing.
const forMark Urgency = -1

// Budget rations writes of the state file. It is saved in that file, so a crash loop earns nothing.
// The zero value is a full budget.
type Budget struct {
	// Owed is the time that must pass to pay for the writes made so far.
	Owed time.Duration `json:"owed"`
	// Mark is the mesh time up to which the budget has been paid, or zero if none was ever known.
	Mark time.Time `json:"mark"`
	// Left is the same on the clock from which mesh time last leapt back, so that one which jumps to and fro is paid only once.
	Left time.Time `json:"left,omitzero"`
}

// Times within sameClock of each other are taken for one clock's. A mark that is less far ahead is just waited for.
const sameClock = 24 * time.Hour

// Spend returns the budget after one more write, and whether that write is allowed.
// ran is how long this process has run since b was saved or loaded. meshTime is zero if it is not known.
func (b Budget) Spend(u Urgency, ran time.Duration, meshTime time.Time) (Budget, bool) {
	next, earned := b.paidTo(ran, meshTime)
	if b.leaptBack(meshTime) {
		u = forMark
	}
	if next.Owed = max(0, b.Owed-earned) + refill; next.Owed > time.Duration(burst-u)*refill {
		return b, false
	}
	return next, true
}

func (b Budget) leaptBack(meshTime time.Time) bool {
	return !meshTime.IsZero() && b.Mark.Sub(meshTime) > sameClock
}

// paidTo moves the marks to the present, and returns the time that has passed since they were set.
func (b Budget) paidTo(ran time.Duration, meshTime time.Time) (next Budget, earned time.Duration) {
	switch {
	case b.Mark.IsZero():
		return Budget{Mark: meshTime}, ran
	case b.leaptBack(meshTime):
		return Budget{Mark: meshTime, Left: b.Mark.Add(ran)}, ran
	case !b.Left.IsZero() && b.Left.Sub(meshTime) <= sameClock:
		b = Budget{Mark: b.Left}
	}
	// Mesh time also covers earlier runs, which a router that reboots every hour needs.
	earned = max(ran, meshTime.Sub(b.Mark))
	if next.Mark = b.Mark.Add(earned); !b.Left.IsZero() {
		next.Left = b.Left.Add(earned)
	}
	return next, earned
}
