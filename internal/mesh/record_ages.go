package mesh

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// A value's age is measured on the process's own uptime, which no leap of mesh time touches.
// Only a value from the disk goes by a date, and only while mesh time is a date too.

const (
	// While no date can be had, a value's age is saved ageSteps times in its max_age.
	ageSteps = 4
	// The uptime and mesh time drift apart by less than one part in driftShare.
	driftShare = 100
)

// Moment is one instant by mesh time and by the process's uptime.
type Moment struct {
	Time   time.Time
	Uptime time.Duration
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
			e.setAt, e.setBy = 0, now.Uptime
		}
	})
}

// Dated returns r with every value dated on mesh time as it runs now, to judge its age by.
func (r Record) Dated(now Moment) Record {
	return r.edited(func(e *entry) { e.setAt = e.dated(now) })
}

func (e *entry) dated(now Moment) int64 {
	if meshtime.Known(now.Time) && meshtime.Known(time.UnixMilli(e.setAt)) {
		return e.setAt
	}
	return now.Time.Add(e.setBy - now.Uptime).UnixMilli()
}

// Stored is what the next process needs of r: each value's date if there is one, and the age that it has reached.
func (r Record) Stored(now Moment) StoredRecord {
	return StoredRecord(r.edited(func(e *entry) {
		setAt := e.dated(now)
		if e.setBy = -max(now.Time.Sub(time.UnixMilli(setAt)), 0).Truncate(time.Millisecond); meshtime.Known(now.Time) {
			e.setAt = setAt
		}
	}))
}

// Outdates reports whether a restart would judge some value's age better by s than by saved, which holds the same values. Dates within slack agree.
func (s StoredRecord) Outdates(saved StoredRecord, q *Questions, now Moment, slack time.Duration) bool {
	for i, is := range s.entries {
		was := saved.entries[i]
		age, savedAge := -is.setBy, -was.setBy
		if time.UnixMilli(is.setAt).Sub(time.UnixMilli(was.setAt)).Abs() > slack+age/driftShare {
			return true
		}
		f := q.Field(is.name)
		if f == nil || f.MaxAge == 0 {
			continue
		}
		if (age > f.MaxAge) != (savedAge > f.MaxAge) || !meshtime.Known(now.Time) && savedAge <= f.MaxAge && age-savedAge > f.MaxAge/ageSteps {
			return true
		}
	}
	return false
}
