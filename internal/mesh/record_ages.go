package mesh

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/stopwatch"
)

// A value counts while something proves it no older than its max_age: the uptime within the boot of its write,
// and after that the mesh's stopwatch or two sound dates. Without a proof it is missing. See journal/ages-of-values.md.

const (
	// The uptime and mesh time drift apart by less than one part in driftShare.
	driftShare = 100
	// Two dates that differ by less than jitter are one.
	jitter = time.Second
)

// Moment is one instant by mesh time and by the process's uptime.
type Moment struct {
	Time   time.Time
	Uptime time.Duration
	// Unbacked is set until three clocks have shown the time.
	Unbacked bool
	// Confirmed is set if the router's own clock shows the time too, and a time service keeps that.
	Confirmed bool
	// Run is zero among routers that have yet to meet their mesh.
	Run       meshtime.Run
	Stopwatch stopwatch.Reading
}

// Process is what lets the next one carry on an age.
type Process struct {
	// Boot names the system's present run, if it is not empty, and Began is how far into that the uptime began.
	Boot  string
	Began time.Duration
	// Alone is set while it has yet to meet its mesh. Its own clock may be stale by years, so it dates no value.
	Alone bool
}

// savedAge is what was known of a value's age, SinceBoot into the system's run Boot.
type savedAge struct {
	// Proved is the part of the age that the uptime has measured.
	Proved    time.Duration `json:"proved"`
	Boot      string        `json:"boot,omitempty"`
	SinceBoot time.Duration `json:"since_boot,omitzero"`
	// Off is the rest of the age, as the stopwatch or the date's run of mesh time showed it in a later boot.
	// Runs can look alike, so it may be too little, unless Timed says that the stopwatch has measured it in this boot.
	Off   time.Duration `json:"off,omitzero"`
	Timed bool          `json:"timed,omitempty"`
	// Presumed stands in for Off where only the dates of two runs showed the time off, as after a power cut of all. Judged is set once they have in this boot.
	// The later time may have been ahead, so a measurement replaces it.
	Presumed time.Duration `json:"presumed,omitzero"`
	// Overdue stands in for it too, if the last time that a time service confirmed showed the value as expired.
	Overdue time.Duration `json:"overdue,omitzero"`
	Judged  bool          `json:"judged,omitempty"`
	// Relayed is the date by the last other run that a later boot has seen, worked out from the age. It too only ever raises one.
	Relayed dating `json:"relayed,omitzero"`
	// Mark is the latest moment at which both the age and the stopwatch were known.
	Mark mark `json:"stopwatch,omitzero"`
	// Slept is set if the boot of the write ended before the value had a date. It then never gets one of its own.
	Slept bool `json:"slept,omitempty"`
	// The date is open during the boot of the write: it follows from the age, and moves when mesh time leaps.
	// After that it is evidence, and never changes.
	DateOpen bool `json:"date_open,omitempty"`
	// FirstDate is the one that the first leap replaced, in milliseconds, since a leap may as well be to a wrong time as from one.
	// A Confirmed time ends that doubt. 612102d listed later ones too.
	FirstDate [1]int64 `json:"former_dates,omitzero"`
	// Run is the Since of the run of mesh time that gave the date.
	Run uint64 `json:"run,omitempty"`
	// Unbacked is set if no three clocks had shown that time, and FirstUnbacked says the same of FirstDate.
	Unbacked      bool `json:"unbacked,omitempty"`
	FirstUnbacked bool `json:"first_unbacked,omitempty"`
	// Confirmed is set if a time service did, and FirstConfirmed says the same of FirstDate.
	Confirmed      bool `json:"confirmed,omitempty"`
	FirstConfirmed bool `json:"first_confirmed,omitempty"`
	// Earliest stands in for the date while there is none. It comes from the values that the router had before.
	Earliest dating `json:"earliest,omitzero"`
}

// reached is the age that no change of the time takes back.
func (s savedAge) reached() time.Duration { return s.Proved + s.Off }

// presumed is the age that no setting of the clocks by hand takes back.
func (s savedAge) presumed() time.Duration { return s.Proved + max(s.Off, s.Presumed, s.Overdue) }

// mark is a value's age at a lap of the stopwatch.
type mark struct {
	stopwatch.Lap
	Age time.Duration `json:"age"`
}

// measured is the whole age in a later boot, if the stopwatch shows it or has done so.
func (s savedAge) measured(now Moment) (age time.Duration, ok bool) {
	if passed, ok := now.Stopwatch.Since(s.Mark.Lap); ok && !belied(s.Mark.Age+passed, s.Proved) {
		return max(s.Mark.Age+passed, s.reached()), true
	}
	return s.reached(), s.Timed
}

// belied reports whether an age is less than the uptime has proved.
func belied(age, proved time.Duration) bool { return age < proved-proved/driftShare-jitter }

// dating is a date in milliseconds, with what savedAge says of it.
type dating struct {
	At            int64  `json:"at"`
	First         int64  `json:"first,omitempty"`
	Run           uint64 `json:"run,omitempty"`
	Unbacked      bool   `json:"unbacked,omitempty"`
	FirstUnbacked bool   `json:"first_unbacked,omitempty"`
}

// later is the earliest that it can be after some uptime.
func (d dating) later(uptime time.Duration) dating {
	passed := (uptime - uptime/driftShare).Milliseconds()
	if d.At += passed; d.First != 0 {
		d.First += passed
	}
	return d
}

// dating is the value's own, or else the earliest that it can have. It is zero if there is neither.
func (e *entry) dating() dating {
	s := e.carried(e.since)
	if s.Slept || e.setAt == 0 {
		return s.Earliest
	}
	return dating{e.setAt, s.FirstDate[0], s.Run, s.Unbacked, s.FirstUnbacked}
}

// ageBasis says how well a value's age is known.
type ageBasis uint8

const (
	exactAge ageBasis = iota
	// acrossLeap is a bound that allows for a leap of mesh time, and so may be far too high.
	acrossLeap
	// sinceEarlierValue goes by savedAge.Earliest, and may be so too.
	sinceEarlierValue
	boundedAge
	// From here on nothing bounds it.
	neverDated
	noDateNow
	timeWentBack
	datedByFew
)

// objection says why the age is unknown and what ends that, or is empty if it has a bound.
func (b ageBasis) objection() string {
	return [...]string{
		neverDated:   "the router went off before its mesh had given the value a date; set it again",
		noDateNow:    "the router has been off, and its mesh does not have the date yet; it is judged again once the clocks are set",
		timeWentBack: "the router has been off, and mesh time has gone back since the value was set; it is judged again once the clocks are right, and if they are, set it again",
		datedByFew:   "the router has been off, and only one or two clocks had dated the value; set it again",
	}[b]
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
	return Record{entries, r.name}
}

func (e *entry) justSet(at time.Time) bool { return e.saved == nil && e.setAt == at.UnixMilli() }

// Written returns r with the values that were set at now.Time aging by the uptime.
func (r Record) Written(now Moment) Record {
	return r.edited(func(e *entry) {
		if e.justSet(now.Time) {
			e.setAt, e.since = 0, now.Uptime
		}
	})
}

// After follows Written. The new values are no older than the record before them, which counts if no mesh dates them before a reboot.
func (r Record) After(before Record, now Moment) Record {
	var latest dating
	for _, e := range before.entries {
		if d := e.dating(); meshtime.Known(time.UnixMilli(d.At)) {
			if d = d.later(e.carried(now.Uptime).Proved); d.At > latest.At {
				latest = d
			}
		}
	}
	return r.edited(func(e *entry) {
		if e.saved == nil && e.setAt == 0 && e.since == now.Uptime {
			e.saved = &savedAge{Earliest: latest}
		}
	})
}

// Dated returns r with each value at the earliest date that it can have, on mesh time as it runs now.
func (r Record) Dated(now Moment) Record {
	return r.edited(func(e *entry) {
		var age time.Duration
		if age, e.basis = e.age(now); e.basis <= boundedAge {
			e.setAt = now.Time.Add(-age).UnixMilli()
		}
	})
}

// carried is what is known of the age at a given uptime, without a look at any clock.
func (e *entry) carried(uptime time.Duration) (s savedAge) {
	if e.saved != nil {
		s = *e.saved
	}
	s.Proved += uptime - e.since
	return s
}

// uptimeHasAge reports whether the uptime carries the whole age.
func (e *entry) uptimeHasAge() bool {
	s := e.carried(0)
	return !s.Slept && (s.DateOpen || e.setAt == 0)
}

// age is the most that the value's can be.
func (e *entry) age(now Moment) (time.Duration, ageBasis) {
	s := e.carried(now.Uptime)
	switch age, measured := s.measured(now); {
	case e.uptimeHasAge():
		return s.Proved, exactAge
	case measured && s.Confirmed: // even three uptimes can have stood still
		return max(age, now.Time.Sub(time.UnixMilli(e.setAt))), exactAge
	case measured:
		return age, exactAge
	case s.Slept && s.Earliest.At == 0:
		return 0, neverDated
	}
	age, basis := e.dating().age(s.Proved, now)
	if basis > boundedAge {
		return 0, basis
	}
	if s.Slept {
		basis = sinceEarlierValue
	}
	if least := max(s.presumed(), s.Relayed.ageInItsRun(now)); least > max(age+jitter, s.reached()) && basis != exactAge {
		return least, acrossLeap
	}
	return max(age, s.reached()), basis
}

// age is the most that can have passed since d, of which the uptime has proved a part.
func (d dating) age(proved time.Duration, now Moment) (time.Duration, ageBasis) {
	age := now.Time.Sub(time.UnixMilli(d.At))
	switch {
	case !meshtime.Known(now.Time):
		return 0, noDateNow
	case belied(age, proved):
		return 0, timeWentBack
	case d.in(now.Run.Since):
		return max(age, proved), exactAge
	case now.outweighs(d.Unbacked):
		return 0, datedByFew
	}
	basis := boundedAge
	if d.in(now.Run.Before) {
		age, basis = age+time.Duration(now.Run.Lead)*time.Second, acrossLeap
	}
	if d.First != 0 && !now.outweighs(d.FirstUnbacked) {
		age, basis = max(age, now.Time.Sub(time.UnixMilli(d.First))), acrossLeap
	}
	return max(age, proved), basis
}

// ageInItsRun is the time since d if its run lasts, or was the last to be left by a leap back. Otherwise it is 0.
func (d dating) ageInItsRun(now Moment) time.Duration {
	switch age := now.Time.Sub(time.UnixMilli(d.At)); {
	case d.in(now.Run.Since):
		return age
	case d.in(now.Run.Before):
		return age + time.Duration(now.Run.Lead)*time.Second
	}
	return 0
}

// AwaitDate reports whether a value of r that may be fresh is missing because mesh time is behind its date.
func (q *Questions) AwaitDate(r Record, now Moment) bool {
	return slices.ContainsFunc(r.entries, func(e entry) bool {
		f := q.Field(e.name)
		if f == nil || f.MaxAge <= e.carried(now.Uptime).presumed() {
			return false
		}
		_, basis := e.age(now)
		return (basis == noDateNow || basis == timeWentBack) && meshtime.Known(time.UnixMilli(e.dating().At))
	})
}

func (d dating) in(run uint64) bool { return d.Run != 0 && meshtime.SameRun(d.Run, run) }

// outweighs reports whether one or two clocks gave a date, and more show the present time.
func (m Moment) outweighs(unbacked bool) bool { return unbacked && !m.Unbacked }

// Reckoned returns r with the dates that a time service confirms. None of it needs a write.
func (r Record) Reckoned(now Moment) Record {
	return r.edited(func(e *entry) {
		s, d := e.carried(now.Uptime), e.dating()
		switch {
		case s.Slept || e.setAt == 0:
			return
		case e.uptimeHasAge():
			if s.Confirmed || !now.Confirmed || leapt(e.setAt, now.Time.Add(-s.Proved).UnixMilli(), s.Proved, jitter) {
				return
			}
			s.Confirmed = true
		case s.FirstConfirmed && now.Confirmed: // the time that replaced that date was the wrong one
			e.setAt, s.Run, s.Unbacked, s.Confirmed = d.First, 0, s.FirstUnbacked, true
			s.FirstDate[0], s.FirstUnbacked, s.FirstConfirmed = 0, false, false
			s.unpresume()
		default:
			return
		}
		e.saved, e.since = &s, now.Uptime
	})
}

// WithTimeOff returns r with the time that its fresh values have spent switched off, by the stopwatch or else by their dates.
func (r Record) WithTimeOff(now Moment, q *Questions) Record {
	return r.edited(func(e *entry) {
		f, s, d := q.Field(e.name), e.carried(now.Uptime), e.dating()
		if !s.mayExpire(f) || e.uptimeHasAge() {
			return
		}
		was := s
		if age, timed := s.measured(now); timed {
			s.measure(age, true)
		} else if d.in(now.Run.Since) {
			s.measure(now.Time.Sub(time.UnixMilli(d.At)), false)
		} else if age, basis := e.notOverdue().age(now); basis <= boundedAge && !now.Unbacked {
			s.presume(age, f, now)
		}
		if run := now.Run.Since; s.Judged && s.presumed() <= f.MaxAge && run != 0 && meshtime.Known(now.Time) && !now.Unbacked && !d.in(run) && !s.Relayed.in(run) {
			s.Relayed = dating{At: now.Time.Add(-s.presumed()).UnixMilli(), Run: run}
		}
		if s != was {
			e.saved, e.since = &s, now.Uptime
		}
	})
}

func (s *savedAge) measure(age time.Duration, timed bool) {
	if timed != s.Timed || age > s.reached()+jitter {
		s.Off = age - s.Proved
	}
	s.Timed, s.Judged = timed, true
	s.unpresume()
}

func (s *savedAge) unpresume() {
	if s.Overdue = 0; s.Presumed != 0 {
		s.Presumed, s.Relayed = 0, dating{}
	}
}

// notOverdue lets a time service be asked again.
func (e *entry) notOverdue() *entry {
	if e.saved == nil {
		return e
	}
	again, saved := *e, *e.saved
	saved.Overdue, again.saved = 0, &saved
	return &again
}

// presume goes by the first time of a boot by which the value is fresh, and by any such that a time service confirms. Else only a relayed date counts.
// So clocks that are far ahead for a while, or that leap ahead later, cost no value.
func (s *savedAge) presume(age time.Duration, f *Field, now Moment) {
	if now.Confirmed && age <= f.MaxAge {
		s.Overdue = 0
	} else if now.Confirmed && s.presumed() <= f.MaxAge {
		s.Overdue = age - s.Proved
	}
	switch {
	case (now.Confirmed || !s.Judged) && age <= f.MaxAge:
	case s.Relayed.in(now.Run.Since):
		age = s.Relayed.ageInItsRun(now)
	default:
		return
	}
	if s.Judged = true; age > s.presumed()+jitter && s.presumed() <= f.MaxAge {
		s.Presumed = age - s.Proved
	}
}

// mayExpire reports whether a field has a max_age that the value is not yet known to have passed.
func (s savedAge) mayExpire(f *Field) bool {
	return f != nil && f.MaxAge != 0 && s.reached() <= f.MaxAge
}

// Stored is what the next process needs of r. As a Record, it lets this process go on from the same knowledge.
func (r Record) Stored(now Moment, p Process) StoredRecord {
	dates := meshtime.Known(now.Time) && !p.Alone
	return StoredRecord(r.edited(func(e *entry) {
		s := e.carried(now.Uptime)
		s.Boot, s.SinceBoot = p.Boot, p.Began+now.Uptime
		if now.Stopwatch.Witnessed > 0 && (e.uptimeHasAge() || s.Timed) {
			s.Mark = mark{now.Stopwatch.Lap, s.reached()}
		}
		if dates && e.uptimeHasAge() {
			at := now.Time.Add(-s.Proved).UnixMilli()
			if now.Confirmed {
				s.FirstDate[0], s.FirstUnbacked, s.FirstConfirmed = 0, false, false
			} else if s.FirstDate[0] == 0 && e.setAt != 0 && leapt(e.setAt, at, s.Proved, jitter) {
				s.FirstDate[0], s.FirstUnbacked, s.FirstConfirmed = e.setAt, s.Unbacked, s.Confirmed
			}
			s.Confirmed = now.Confirmed || s.Confirmed && !leapt(e.setAt, at, s.Proved, jitter)
			e.setAt, s.DateOpen, s.Run, s.Unbacked = at, true, now.Run.Since, now.Unbacked && !e.backedAs(at, s.Proved)
			s.Earliest = dating{}
		}
		e.saved, e.since = &s, now.Uptime
	}))
}

// backedAs reports whether three clocks have already given the value that date.
func (e *entry) backedAs(date int64, age time.Duration) bool {
	return e.saved != nil && !e.saved.Unbacked && !leapt(e.setAt, date, age, jitter)
}

// Resumed is the record with which a process begins.
func (s StoredRecord) Resumed(p Process) Record {
	return Record(s).edited(func(e *entry) {
		saved := e.carried(e.since) // earlier releases saved at most a date
		if p.Boot != "" && p.Boot == saved.Boot {
			e.since = saved.SinceBoot - p.Began
			return
		}
		saved.Boot, saved.SinceBoot, saved.DateOpen, saved.Slept = "", 0, false, saved.Slept || e.setAt == 0
		saved.Timed, saved.Judged = false, false
		e.saved, e.since = &saved, 0
	})
}

// Redates reports whether s has better dates or times off than saved, which holds the same values. Those within slack agree.
func (s StoredRecord) Redates(saved StoredRecord, slack time.Duration) bool {
	for i, e := range s.entries {
		before := saved.entries[i]
		is, was := e.carried(e.since), before.carried(before.since)
		if is.Unbacked != was.Unbacked || is.FirstDate[0] == 0 && was.FirstDate[0] != 0 || !meshtime.SameRun(is.Run, was.Run) || leapt(before.setAt, e.setAt, is.Proved, slack) {
			return true
		}
		if is.Relayed.Run != was.Relayed.Run || is.Overdue != was.Overdue || leapt(was.Off.Milliseconds(), is.Off.Milliseconds(), is.Proved, slack) || leapt(was.Presumed.Milliseconds(), is.Presumed.Milliseconds(), is.Proved, slack) {
			return true
		}
	}
	return false
}

// Remarks reports whether the stopwatch could age a fresh value after a reboot by s, which has been stored just now, and not by saved.
func (s StoredRecord) Remarks(saved StoredRecord, q *Questions, now Moment, slack time.Duration) bool {
	for i, e := range s.entries {
		is, was := e.carried(e.since), saved.entries[i].carried(0).Mark
		if !is.mayExpire(q.Field(e.name)) || is.Mark == was || is.Mark.Lap != now.Stopwatch.Lap {
			continue
		}
		if passed, ok := now.Stopwatch.Since(was.Lap); !ok || leapt((was.Age+passed).Milliseconds(), is.Mark.Age.Milliseconds(), passed, slack) {
			return true
		}
	}
	return false
}

// ExpiredSince reports whether the uptime has taken a value past its max_age since saved. Once that is on disk, no clock brings it back.
func (s StoredRecord) ExpiredSince(saved StoredRecord, q *Questions) bool {
	for i, e := range s.entries {
		f, before := q.Field(e.name), saved.entries[i]
		if f != nil && f.MaxAge != 0 && e.carried(e.since).presumed() > f.MaxAge && before.carried(before.since).presumed() <= f.MaxAge {
			return true
		}
	}
	return false
}
