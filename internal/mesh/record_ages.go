package mesh

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// A value's age is measured on the process's own uptime, which no leap of mesh time touches.
// Only a value from the disk goes by a date, and only while mesh time is a date too.

const (
	// A value's age is saved ageSteps times in its max_age, and at a stop if it has grown by one part in stopSteps.
	ageSteps, stopSteps = 4, 16
	// While there is a date, the age is only a reserve for a boot without one, and is not worth more frequent writes.
	shortestDatedStep = 6 * time.Hour
	// The uptime and mesh time drift apart by less than one part in driftShare.
	driftShare = 100
)

// Moment is one instant by mesh time and by the process's uptime.
type Moment struct {
	Time   time.Time
	Uptime time.Duration
}

// Process is what lets the next one carry on an age.
type Process struct {
	// Boot names the system's present run, if it is not empty, and Began is how far into that the uptime began.
	Boot  string
	Began time.Duration
	// Alone is set until it has met another router, and so has only its own clock to date by.
	Alone bool
}

// savedAge is the age that a value had reached, SinceBoot into the system's run Boot.
type savedAge struct {
	Age       time.Duration `json:"age"`
	Boot      string        `json:"boot,omitempty"`
	SinceBoot time.Duration `json:"since_boot,omitzero"`
	// OwnClock is set if the value's date is only that of the router's own clock.
	OwnClock bool `json:"own_clock,omitempty"`
}

func (r Record) edited(edit func(*entry)) Record {
	entries := slices.Clone(r.entries)
	for i := range entries {
		edit(&entries[i])
	}
	return Record{entries}
}

// Written returns r with the values that were set at now.Time aging by the uptime.
func (r Record) Written(now Moment) Record {
	return r.edited(func(e *entry) {
		if e.setAt == now.Time.UnixMilli() {
			e.setAt, e.setBy, e.saved = 0, now.Uptime, nil
		}
	})
}

// Dated returns r with every value dated on mesh time as it runs now, to judge its age by.
func (r Record) Dated(now Moment) Record {
	return r.edited(func(e *entry) { e.setAt = e.dated(now) })
}

func (e *entry) dated(now Moment) int64 {
	if e.setAt != 0 && (meshtime.Known(now.Time) || e.saved == nil) {
		return e.setAt
	}
	return now.Time.Add(e.setBy - now.Uptime).UnixMilli()
}

// Stored is what the next process needs of r: each value's date if there is one, and the age that it has reached.
func (r Record) Stored(now Moment, p Process) StoredRecord {
	known := meshtime.Known(now.Time)
	return StoredRecord(r.edited(func(e *entry) {
		if !known && e.setAt != 0 && e.saved == nil {
			return
		}
		setAt := e.dated(now)
		e.saved = &savedAge{Age: max(now.Time.Sub(time.UnixMilli(setAt)), 0), Boot: p.Boot, SinceBoot: p.Began + now.Uptime, OwnClock: p.Alone && e.setAt == 0}
		if known {
			e.setAt = setAt
		}
	}))
}

// Resumed is the record with which a process begins, when the router's own clock shows wall.
func (s StoredRecord) Resumed(p Process, wall time.Time) Record {
	return Record(s).edited(func(e *entry) {
		if e.saved == nil {
			return
		}
		age, sameBoot := e.saved.Age, p.Boot != "" && p.Boot == e.saved.Boot
		// A date that no peer has borne out may be wrong by years, but the same clock still tells how long ago that was.
		ownDate := e.saved.OwnClock && e.setAt != 0 && (sameBoot || meshtime.Known(wall))
		if sameBoot {
			age += max(p.Began-e.saved.SinceBoot, 0)
		} else if ownDate {
			age = max(age, wall.Sub(time.UnixMilli(e.setAt)))
		}
		if e.setBy = -age; ownDate {
			e.setAt = 0
		}
	})
}

// Redates reports whether s has better dates than saved, which holds the same values. Dates within slack agree.
func (s StoredRecord) Redates(saved StoredRecord, slack time.Duration) bool {
	for i, is := range s.entries {
		was := saved.entries[i]
		moved := time.UnixMilli(is.setAt).Sub(time.UnixMilli(was.setAt)).Abs()
		if is.saved != nil && (was.saved == nil || was.saved.OwnClock && !is.saved.OwnClock || moved > slack+is.saved.Age/driftShare) {
			return true
		}
	}
	return false
}

// AgedSince reports whether some value has aged so much since saved that a boot without the date would misjudge it.
func (s StoredRecord) AgedSince(saved StoredRecord, q *Questions, now Moment, stopping bool) bool {
	for i, e := range s.entries {
		f, is, was := q.Field(e.name), e.saved, saved.entries[i].saved
		if f == nil || f.MaxAge == 0 || is == nil || was == nil {
			continue
		}
		step := f.MaxAge / ageSteps
		if stopping {
			step = f.MaxAge / stopSteps
		} else if meshtime.Known(now.Time) {
			step = max(step, shortestDatedStep)
		}
		if (is.Age > f.MaxAge) != (was.Age > f.MaxAge) || was.Age <= f.MaxAge && is.Age-was.Age > step {
			return true
		}
	}
	return false
}
