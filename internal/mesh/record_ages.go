package mesh

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// A value's age lies between two bounds. The uptime gives both within the boot of the write, and the lower after it.
// Time without power shows only between two dates. A value whose max_age lies between the bounds is Unsure.
// Only a break in mesh time may make a value unsure at once, or one router could have its fields refused for all. See journal/ages-of-values.md.

const (
	// A value's age is saved ageSteps times in its max_age. At a stop, and after a start, one part in fineSteps is worth a write.
	ageSteps, fineSteps = 4, 64
	// While there is a date, the age is only a reserve for a boot without one, and is not worth more frequent writes.
	shortestDatedStep = 6 * time.Hour
	// The uptime and mesh time drift apart by less than one part in driftShare.
	driftShare = 100
	// A value keeps so many former dates: the first and the latest.
	maxFormer = 4
	// Two dates that differ by less than jitter are one.
	jitter = time.Second
	// unmeasured stands for no upper bound.
	unmeasured = time.Duration(math.MaxInt64)
)

// Moment is one instant by mesh time and by the process's uptime.
type Moment struct {
	Time   time.Time
	Uptime time.Duration
	// WentBack is set if the side has known a later date. One of the two was wrong.
	WentBack bool
	// Unbacked is set until three clocks have shown the time.
	Unbacked bool
	// OneClock is set until a second clock has shown it, except in a mesh of one, which has no second.
	OneClock bool
	// Run is zero among routers that have yet to meet their mesh, as on a bench: what befalls their time must cost the mesh no figure.
	Run meshtime.Run
}

// Process is what lets the next one carry on an age.
type Process struct {
	// Boot names the system's present run, if it is not empty, and Began is how far into that the uptime began.
	Boot  string
	Began time.Duration
	// Alone is set while it has yet to meet its mesh. Its own clock may be stale by years, so no value expires by that.
	Alone bool
}

// savedAge is what was known of a value's age, SinceBoot into the system's run Boot.
type savedAge struct {
	// Age is the least that it can be, and Proved the part of it that the uptime has measured.
	Age       time.Duration `json:"age"`
	Proved    time.Duration `json:"proved"`
	Boot      string        `json:"boot,omitempty"`
	SinceBoot time.Duration `json:"since_boot,omitzero"`
	// Slept is set if the router was off before a side that had lost the date could give the value one, so that nothing bounds its age.
	Slept bool `json:"slept,omitempty"`
	// Stale is set if the value has known only a time that had gone back. A date may then make the value look older by any amount.
	Stale bool `json:"stale,omitempty"`
	// The date is open during the boot that gave it: it follows from the age, and moves when mesh time leaps.
	// After that it is evidence, and never changes.
	DateOpen bool `json:"date_open,omitempty"`
	// A leap may as well be to a wrong time as from one, so what it replaces remains evidence.
	FormerDates former `json:"former_dates,omitempty"`
	// Run is the Since of the run of mesh time that gave the date.
	Run uint64 `json:"run,omitempty"`
	// Unbacked is set if no three clocks had shown that time, and FirstUnbacked says the same of the first former date.
	Unbacked      bool `json:"unbacked,omitempty"`
	FirstUnbacked bool `json:"first_unbacked,omitempty"`
	// OwnDate is the instant of the write, in milliseconds, by the clock of a router that has yet to meet its mesh.
	// It becomes LoneDate if the boot ends so.
	OwnDate  int64 `json:"own_date,omitempty"`
	LoneDate int64 `json:"lone_date,omitempty"`
}

// former holds the instant of a write, in milliseconds, on each time that the mesh has leapt from, in that order.
type former []int64

// moved is f after the date of a value of some age has moved. A return to a former time disproves those since.
func (f former) moved(from, to int64, age time.Duration) former {
	agrees := func(at int64) bool { return !leapt(at, to, age, jitter) }
	if i := slices.IndexFunc(f, agrees); i >= 0 {
		return f[:i]
	}
	if from == 0 || agrees(from) {
		return f
	}
	return append(slices.Clone(f[:min(len(f), maxFormer-1)]), from)
}

// ages lists those by f and by the last date that are not below what is proved.
func (f former) ages(last int64, now time.Time, proved time.Duration) (ages []time.Duration) {
	for _, at := range append(former{last}, f...) {
		if age := now.Sub(time.UnixMilli(at)); age >= proved-proved/driftShare-jitter {
			ages = append(ages, max(age, proved))
		}
	}
	return ages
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
	return r.edited(func(e *entry) {
		if !e.standsAsDated(now) {
			age, doubt := e.age(now)
			e.setAt, e.doubt = now.Time.Add(-age).UnixMilli(), doubt
			if e.saved != nil && e.saved.LoneDate != 0 {
				e.loneDoubt = time.UnixMilli(e.setAt).Sub(time.UnixMilli(e.saved.LoneDate))
			}
		}
	})
}

// standsAsDated reports whether an earlier program's date is taken as it is, which it is unless the mesh has lost the date since.
func (e *entry) standsAsDated(now Moment) bool {
	return e.onlyDated() && (!now.WentBack || meshtime.Known(now.Time) || !meshtime.Known(time.UnixMilli(e.setAt)))
}

// onlyDated reports whether a date is all that is known, as from an earlier program.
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

// age is the least that the value's can be, and doubt how much more.
func (e *entry) age(now Moment) (least, doubt time.Duration) {
	s := e.carried(now.Uptime)
	least, most := s.Age, s.Age
	if e.setAt != 0 && !s.DateOpen {
		unbroken := s.Run != 0 && meshtime.SameRun(s.Run, now.Run.Since)
		if unbroken {
			s.FormerDates = nil // one run has measured it all
		}
		most = unmeasured
		if ages := s.FormerDates.ages(e.setAt, now.Time, s.Proved); meshtime.Known(now.Time) && len(ages) > 0 {
			least, most = slices.Min(ages), slices.Max(ages)
		}
		switch {
		case now.WentBack && (unbroken || !now.outweighs(s.Unbacked)):
		case s.Stale:
			least = s.Proved
		case s.Run != 0 && !unbroken:
			least, most = s.acrossRuns(e.setAt, least, now)
		default:
			most = least
		}
		// A clock that is ahead reads like time off.
		if now.OneClock && !unbroken && e.saved != nil {
			least = min(least, s.Age)
		}
	}
	if s.Slept {
		most = unmeasured
	}
	return least, most - least
}

// outweighs reports whether one or two clocks gave a date, and more show the present time. The faults of so few must not have a field refused.
func (m Moment) outweighs(unbacked bool) bool { return unbacked && !m.Unbacked }

// acrossRuns bounds the age that the latest of the dates gives, when the run of mesh time that gave the last has ended.
func (s savedAge) acrossRuns(last int64, age time.Duration, now Moment) (least, most time.Duration) {
	dates := append(slices.Clone(s.FormerDates), last)
	// The time off may have lasted for as long as a leap since the first date went ahead.
	if most = age; !now.outweighs(s.FirstUnbacked) {
		most = max(age, now.Time.Sub(time.UnixMilli(dates[0])))
	}
	// A leap ahead that came after the last date reads like time off.
	if meshtime.SameRun(s.Run, now.Run.Before) && last == slices.Max(dates) {
		return max(s.Proved, age-time.Duration(now.Run.Lead)*time.Second), most
	}
	return age, most
}

// Stored is what the next process needs of r. As a Record, it lets this process go on from the same knowledge.
func (r Record) Stored(now Moment, p Process) StoredRecord {
	dates := meshtime.Known(now.Time) && !p.Alone
	return StoredRecord(r.edited(func(e *entry) {
		if e.onlyDated() && (!dates || now.Time.UnixMilli() < e.setAt) {
			return
		}
		s := e.carried(now.Uptime)
		s.Boot, s.SinceBoot = p.Boot, p.Began+now.Uptime
		open := e.setAt == 0 || s.DateOpen
		if open && !p.Alone {
			s.Stale = now.WentBack && (s.Stale || e.setAt == 0)
		}
		if s.OwnDate = 0; e.setAt == 0 && p.Alone && meshtime.Known(now.Time) {
			s.OwnDate = now.Time.Add(-s.Age).UnixMilli()
		}
		if dates {
			s.Age, _ = e.age(now)
			if at := now.Time.Add(-s.Age).UnixMilli(); open {
				if len(s.FormerDates) == 0 {
					s.FirstUnbacked = s.Unbacked
				}
				e.setAt, s.DateOpen, s.FormerDates = at, true, s.FormerDates.moved(e.setAt, at, s.Age)
				s.Run, s.Unbacked = now.Run.Since, now.Unbacked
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
			closed.Boot, closed.SinceBoot, closed.DateOpen, closed.Slept = "", 0, false, closed.Slept || closed.Stale && e.setAt == 0
			closed.LoneDate, closed.OwnDate = cmp.Or(closed.LoneDate, closed.OwnDate), 0
			e.saved, e.since = &closed, 0
		}
	})
}

// Redates reports whether s has better dates than saved, which holds the same values. Those within slack agree.
func (s StoredRecord) Redates(saved StoredRecord, slack time.Duration) bool {
	for i, is := range s.entries {
		was := saved.entries[i]
		if is.saved != nil && (was.saved == nil || !was.saved.sameFooting(is.saved) ||
			leapt(was.setAt, is.setAt, is.saved.Age, slack) || leapt(was.saved.OwnDate, is.saved.OwnDate, is.saved.Age, slack)) {
			return true
		}
	}
	return false
}

// sameFooting reports whether two dates rest on the same mesh time, known equally well.
func (s savedAge) sameFooting(other *savedAge) bool {
	return s.Stale == other.Stale && s.Unbacked == other.Unbacked && meshtime.SameRun(s.Run, other.Run)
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
