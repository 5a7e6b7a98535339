package mesh

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// A value counts until evidence shows it too old. The uptime is proof: of the whole age within the boot
// of the write, and of a least age after it. Time without power shows only between two readings of mesh time,
// both dates or both not, and those never make a value younger than is proved. See journal/ages-of-values.md.

const (
	// A value's age is saved ageSteps times in its max_age. At a stop, and after a start, one part in fineSteps is worth a write.
	ageSteps, fineSteps = 4, 64
	// While there is a date, the age is only a reserve for a boot without one, and is not worth more frequent writes.
	shortestDatedStep = 6 * time.Hour
	// The uptime and mesh time drift apart by less than one part in driftShare.
	driftShare = 100
	// A value keeps so many former dates, and as many former marks: the first and the latest.
	maxFormer = 4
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
	// Alone is set while it has yet to meet its mesh. Its own clock may be stale by years, so nothing that is saved rests on that.
	Alone bool
}

// savedAge is what was known of a value's age, SinceBoot into the system's run Boot.
type savedAge struct {
	// Age is the best estimate, and Proved the part of it that the uptime has measured.
	Age       time.Duration `json:"age"`
	Proved    time.Duration `json:"proved"`
	Boot      string        `json:"boot,omitempty"`
	SinceBoot time.Duration `json:"since_boot,omitzero"`
	// Mark stands in for the date on a mesh time that no clock has set. It is in milliseconds; 0 if unknown.
	Mark int64 `json:"mark,omitzero"`
	// The date and the mark are open during the boot that gave them: they follow from the age, and move when mesh time leaps.
	// After that they are evidence, and never change.
	DateOpen bool `json:"date_open,omitempty"`
	MarkOpen bool `json:"mark_open,omitempty"`
	// A leap may as well be to a wrong time as from one, so what it replaces remains evidence.
	FormerDates former `json:"former_dates,omitempty"`
	FormerMarks former `json:"former_marks,omitempty"`
}

// former holds the instant of a write, in milliseconds, on each time that the mesh has leapt from, in that order.
type former []int64

// moved is f after the date or mark of a value of some age has moved. A return to a former time disproves those since.
func (f former) moved(from, to int64, age time.Duration) former {
	agrees := func(at int64) bool { return !leapt(at, to, age, time.Second) }
	if i := slices.IndexFunc(f, agrees); i >= 0 {
		return f[:i]
	}
	if from == 0 || agrees(from) {
		return f
	}
	return append(slices.Clone(f[:min(len(f), maxFormer-1)]), from)
}

// leastAge is the least age by f and the last reading that is not below what is proved. ok is false if there is none.
func (f former) leastAge(last int64, now time.Time, proved time.Duration) (least time.Duration, ok bool) {
	for _, at := range append(former{last}, f...) {
		if age := now.Sub(time.UnixMilli(at)); age >= proved-proved/driftShare && (!ok || age < least) {
			least, ok = max(age, proved), true
		}
	}
	return least, ok
}

// leapt reports whether two readings for one write differ by more than slack and the drift over its age.
func leapt(from, to int64, age, slack time.Duration) bool {
	return time.UnixMilli(to).Sub(time.UnixMilli(from)).Abs() > slack+age/driftShare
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
		if e.saved == nil && e.setAt == now.Time.UnixMilli() {
			e.setAt, e.since = 0, now.Uptime
		}
	})
}

// Dated returns r with every value dated on mesh time as it runs now, to judge its age by.
func (r Record) Dated(now Moment) Record {
	return r.edited(func(e *entry) { e.setAt = e.dated(now) })
}

func (e *entry) dated(now Moment) int64 {
	if e.onlyDated() {
		return e.setAt
	}
	return now.Time.Add(-e.age(now)).UnixMilli()
}

// onlyDated reports whether a date is all that is known, as from an earlier program. It is then taken as it stands.
func (e *entry) onlyDated() bool { return e.saved == nil && e.setAt != 0 }

// carried is what is known of the age at a given uptime, without a look at any clock.
func (e *entry) carried(uptime time.Duration) (s savedAge) {
	if e.saved != nil {
		s = *e.saved
	}
	s.Age += uptime - e.since
	s.Proved += uptime - e.since
	return s
}

func (e *entry) age(now Moment) time.Duration {
	s, known := e.carried(now.Uptime), meshtime.Known(now.Time)
	switch {
	case e.onlyDated():
		return now.Time.Sub(time.UnixMilli(e.setAt))
	case known && e.setAt != 0 && !s.DateOpen:
		if byDate, ok := s.FormerDates.leastAge(e.setAt, now.Time, s.Proved); ok {
			return byDate
		}
	case !known && s.Mark != 0 && !s.MarkOpen: // such a time may have begun again, so it can only add
		byMark, _ := s.FormerMarks.leastAge(s.Mark, now.Time, s.Proved)
		return max(byMark, s.Age)
	}
	return s.Age
}

// Stored is what the next process needs of r. As a Record, it lets this process go on from the same knowledge.
func (r Record) Stored(now Moment, p Process) StoredRecord {
	known := meshtime.Known(now.Time)
	return StoredRecord(r.edited(func(e *entry) {
		if e.onlyDated() && (p.Alone || !known || e.age(now) < 0) {
			return
		}
		s := e.carried(now.Uptime)
		s.Boot, s.SinceBoot = p.Boot, p.Began+now.Uptime
		if !p.Alone {
			s.Age = e.age(now)
			if at := e.dated(now); known && (e.setAt == 0 || s.DateOpen) {
				e.setAt, s.DateOpen, s.FormerDates = at, true, s.FormerDates.moved(e.setAt, at, s.Age)
			} else if !known && (s.Mark == 0 || s.MarkOpen) {
				s.Mark, s.MarkOpen, s.FormerMarks = at, true, s.FormerMarks.moved(s.Mark, at, s.Age)
			}
		}
		e.saved, e.since = &s, now.Uptime
	}))
}

// Resumed is the record with which a process begins.
func (s StoredRecord) Resumed(p Process) Record {
	return Record(s).edited(func(e *entry) {
		switch {
		case e.saved == nil:
		case p.Boot != "" && p.Boot == e.saved.Boot:
			e.since = min(e.saved.SinceBoot-p.Began, 0)
		default:
			closed := *e.saved
			closed.Boot, closed.SinceBoot, closed.DateOpen, closed.MarkOpen = "", 0, false, false
			e.saved, e.since = &closed, 0
		}
	})
}

// Redates reports whether s has better dates or marks than saved, which holds the same values. Those within slack agree.
func (s StoredRecord) Redates(saved StoredRecord, slack time.Duration) bool {
	for i, is := range s.entries {
		was := saved.entries[i]
		moved := func(from, to int64) bool {
			return (from == 0) != (to == 0) || leapt(from, to, is.saved.Age, slack)
		}
		if is.saved != nil && (was.saved == nil || moved(was.setAt, is.setAt) || moved(was.saved.Mark, is.saved.Mark)) {
			return true
		}
	}
	return false
}

// AgedSince reports whether some value has aged so much since saved that a boot without the right time would misjudge it.
func (s StoredRecord) AgedSince(saved StoredRecord, q *Questions, now Moment, stopping bool) bool {
	for i, e := range s.entries {
		f, is, was := q.Field(e.name), e.saved, saved.entries[i].saved
		if f == nil || f.MaxAge == 0 || is == nil || was == nil {
			continue
		}
		step := f.MaxAge / ageSteps
		if meshtime.Known(now.Time) {
			step = max(step, shortestDatedStep)
		}
		if stopping {
			step = f.MaxAge / fineSteps
		} else if is.Proved >= now.Uptime { // each time that the uptime doubles, so that short runs add up too
			step = min(step, max(f.MaxAge/fineSteps, now.Uptime/2))
		}
		grown := func(from, to time.Duration) bool {
			return (to > f.MaxAge) != (from > f.MaxAge) || from <= f.MaxAge && to-from > step
		}
		if grown(was.Age, is.Age) || grown(was.Proved, is.Proved) {
			return true
		}
	}
	return false
}
