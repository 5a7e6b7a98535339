package store

import "time"

// A Ration is so many bytes of flash a day. A full budget holds one day's, so no day takes more than two and one write.
type Ration int

const rationPeriod = 24 * time.Hour

// markOverdraft is allowed for a write that brings back a mark that a wrong clock has set. Until then downtime earns nothing.
const markOverdraft = 2 * time.Hour

// Budget is a token bucket for one Ration. It is saved in the file that it rations, so a crash loop earns nothing.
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

// At returns the budget as of now, and whether it allows a write. That may be of any size, so small ones cannot starve a large one.
// ran is how long this process has run since b was saved or loaded. meshTime is zero if it is not known.
func (b Budget) At(ran time.Duration, meshTime time.Time) (now Budget, allows bool) {
	now, earned := b.paidTo(ran, meshTime)
	now.Owed = max(0, b.Owed-earned)
	return now, now.Owed < rationPeriod || b.leaptBack(meshTime) && now.Owed < rationPeriod+markOverdraft
}

// Charged is the budget after a write of so many bytes.
func (b Budget) Charged(bytes int, r Ration) Budget {
	b.Owed += rationPeriod / time.Duration(r) * time.Duration(max(0, bytes))
	return b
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
