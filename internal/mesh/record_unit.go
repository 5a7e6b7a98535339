package mesh

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A number counts only in the unit that it was set in, and is missing while that is in doubt. One that was set before its field had
// any is in the first, and counts under none too, so that such a revision can be undone.
// Whether it counts follows from the number and the field alone. The functions here only write down what the router has
// learnt, so one that runs late can withhold a number and cannot mislabel it. See journal/units-of-numbers.md.

// unitDoubt is zero once a number's unit is settled. Until then the number counts only if its field can have had no other.
type unitDoubt struct {
	// After is one more than the number of the latest revision that it can have been set under.
	After uint32 `json:"after"`
	// Clear is the number of a revision before which the field had no unit, as the router saw for itself.
	Clear uint32 `json:"clear,omitempty"`
	// Early marks a number of the first record until its router has an answer of most of its mesh.
	Early bool `json:"early,omitempty"`
	placement
	// Due is the revision that its date points to, if nothing shows that that had come by then. DueUnit is its field's unit there.
	Due     uint32 `json:"due,omitempty"`
	DueUnit Unit   `json:"due_unit,omitempty"`
}

// placement is what an Early number keeps of the last time that its exact age placed it, since a reboot loses that age.
type placement struct {
	// Found is the digest of the revision that was in force.
	Found uint64 `json:"found,omitempty"`
	// Named is the number of the earliest that it can have been set under, if that settled its unit.
	Named uint32 `json:"named,omitempty"`
	// Steady is set if mesh time had not leapt since the number was given. The placement then holds even if that time was wrong.
	Steady bool `json:"steady,omitempty"`
}

// staysPlaced is for a number that has lost its exact age. Any revision up to the one found may have been in force elsewhere when it was given.
func (e *entry) staysPlaced(found *Revision, basis ageBasis) bool {
	p, past := e.doubt.placement, found.past.of(e.name)
	if p.Found == 0 || basis == timeWentBack && !p.Steady {
		return false
	}
	return p.Found == found.Digest || max(past.unknown, past.other) < p.Named && found.Questions.Field(e.name).In() == e.unit
}

func (d unitDoubt) standsUnder(p unitPast) bool {
	return d.After != 0 && max(p.unknown, p.other) >= max(d.Clear, 1)
}

// unknownUnit is shown for a number whose unit is in doubt.
const unknownUnit Unit = "not known"

// otherUnit is the unit of a number that is not known to be in the field's, or "".
func (f *Field) otherUnit(e *entry) Unit {
	switch {
	case f.Kind != KindNumber || e.bare && f.In() == "":
		return ""
	case e.doubt.standsUnder(f.past):
		return unknownUnit
	case e.unit == f.In():
		return ""
	case e.unit != "" && e.doubt.After != 0 && !e.doubt.Early:
		return unknownUnit
	}
	return e.unit
}

func (f *Field) whyOtherUnit(e *entry) string {
	why := fmt.Sprintf("its unit is %s, and the field's is %s; set it again", f.otherUnit(e), cmp.Or(f.In(), "not named"))
	if vouched := (Field{Kind: f.Kind, Unit: string(f.In()), past: unitPast{other: f.past.due}}); vouched.otherUnit(e) == "" {
		why += ", or if no revision has changed a unit, sign the present questions with --same-units"
	}
	if onTime := *e; e.doubt.Due != 0 {
		why += fmt.Sprintf(". It may have been set before revision %d came", e.doubt.Due)
		if onTime.takeDueUnit(); f.otherUnit(&onTime) == "" {
			why += "; if no router got a revision late, sign the present questions with --on-time"
		}
	}
	return why
}

// unplaced reports whether nothing is written down of a number's unit, as in the record of an earlier release.
func (e *entry) unplaced() bool { return !e.value.isCategory && e.unit == "" && e.doubt.After == 0 }

// span is the revisions under which a number can have been set: the first, and if that is not certain any up to the number last.
type span struct {
	first   *Revision
	last    uint32
	certain bool
}

func only(r *Revision) span { return span{r, r.Number, true} }

func (e *entry) setUnder(s span) {
	f := s.first.Questions.Field(e.name)
	e.unit, e.bare, e.doubt = f.In(), s.certain && f != nil && f.In() == "", unitDoubt{}
	if !s.certain || e.unit == "" {
		e.doubt.After = s.last + 1
	}
}

// takeDueUnit is setUnder for the revision that was due, which the router may have forgotten.
func (e *entry) takeDueUnit() {
	e.unit, e.bare = e.doubt.DueUnit, e.doubt.DueUnit == ""
	if e.doubt.Due, e.doubt.DueUnit = 0, ""; !e.bare {
		e.doubt = unitDoubt{}
	}
}

func (e *entry) allowedBy(r *Revision) bool {
	f := r.Questions.Field(e.name)
	return f != nil && f.Allows(e.value)
}

// meantFor is the revision in force, unless only the newest allows the number.
func (e *entry) meantFor(inForce, newest *Revision) *Revision {
	if !e.allowedBy(inForce) && e.allowedBy(newest) {
		return newest
	}
	return inForce
}

// SetIn gives the numbers that have just been set, at a given time, the units in force, or those of the newest revision if only that allows them.
// One that makes sense only in its field's coming unit shows that the whole write is in the newest units.
func (r Record) SetIn(at time.Time, inForce, newest *Revision) Record {
	if slices.ContainsFunc(r.entries, func(e entry) bool {
		shown := inForce.Questions.Field(e.name)
		return e.unplaced() && e.justSet(at) && shown != nil && shown.In() != e.meantFor(inForce, newest).Questions.Field(e.name).In()
	}) {
		inForce = newest
	}
	return r.edited(func(e *entry) {
		if e.unplaced() && e.justSet(at) {
			e.setUnder(only(e.meantFor(inForce, newest)))
		}
	})
}

// Course lists the revisions that a router holds, oldest first, from the mesh file's questions on. Others may have lain between.
type Course struct {
	Revisions []*Revision
	// Due is the end of one's first epoch.
	Due func(*Revision) time.Time
	// Shown, if set, reports whether the router had an answer with a field in a unit by some time.
	Shown func(field string, in Unit, by time.Time) bool
}

// at finds the revisions that can have been in force at a date, which may be unknown. had reports whether one that was due had come by then.
func (c Course) at(date time.Time, had func(*Revision) bool) span {
	last := len(c.Revisions) - 1
	for last > 0 && !date.IsZero() && date.Before(c.Due(c.Revisions[last])) {
		last--
	}
	r, later := c.Revisions[last], c.Revisions[last+1:]
	came := r.Number == 0 || !date.IsZero() && had(r)
	if came && (len(later) == 0 || later[0].Number <= r.Number+1) {
		return only(r)
	}
	if len(later) > 0 {
		return span{first: c.Revisions[0], last: later[0].Number - 1}
	}
	return span{first: c.Revisions[0], last: r.Number}
}

// noteDue follows setUnder. It keeps the unit that the number has if no revision came late, unless that is settled.
func (e *entry) noteDue(c Course, date time.Time, under span) {
	due := c.at(date, func(*Revision) bool { return true })
	if f := due.first.Questions.Field(e.name); due.certain && !under.certain && f != nil {
		e.doubt.Due, e.doubt.DueUnit = due.first.Number, f.In()
	}
}

// PlacedBy goes by their dates for the numbers that an earlier release has stored. That noted nowhere in mesh time when a revision came.
func (r Record) PlacedBy(c Course) Record {
	return r.edited(func(e *entry) {
		if !e.unplaced() {
			return
		}
		date := r.SetAt(e.name)
		under := c.at(date, func(*Revision) bool { return false })
		e.setUnder(under)
		e.noteDue(c, date, under)
		// After the first revision, an answer in the unit may also be from before another that changed it.
		if e.doubt.Due == 1 && e.doubt.DueUnit != "" && c.Shown != nil && c.Shown(e.name, e.doubt.DueUnit, date) {
			e.takeDueUnit()
		}
	})
}

// Early is for the record of a router that has yet to join, and knows only its mesh file.
func (r Record) Early(file *Revision) Record {
	return r.edited(func(e *entry) {
		if e.unplaced() {
			e.setUnder(span{first: file})
			e.doubt.Early = true
		}
	})
}

// Joining gives the Early numbers the units that the mesh had when they were given. c ends with the revision that the router finds in force.
// Its peers may be behind, so that is final only once most of the mesh has answered under it.
func (r Record) Joining(c Course, newest *Revision, now Moment, final bool) Record {
	found := c.Revisions[len(c.Revisions)-1]
	timely := found.Number == 0 || !now.Time.Before(c.Due(found)) // or mesh time is unset, or has gone back
	return r.edited(func(e *entry) {
		if !e.doubt.Early || found.Number == 0 && !final {
			return
		}
		var given time.Time
		if age, basis := e.age(now); basis == exactAge && timely {
			given = now.Time.Add(-age)
		} else if e.staysPlaced(found, basis) {
			if final && timely {
				e.doubt.Early, e.doubt.placement = false, placement{}
			}
			return
		}
		under, was := c.at(given, func(r *Revision) bool { return r.Submitted != 0 && r.Submitted <= given.UnixMilli() }), *e
		if under == only(found) {
			under = only(e.meantFor(found, newest))
		}
		if e.setUnder(under); under.first.Number == 0 && was.doubt.After != 0 && was.unit != "" { // the file may have been edited since
			e.unit = was.unit
		}
		if e.doubt.Early = !final || !timely; !e.doubt.Early {
			e.noteDue(c, given, under)
		} else if !given.IsZero() {
			e.doubt.placement = placement{Found: found.Digest, Steady: now.Run.Since != 0 && !given.Before(now.Run.Began())}
			if e.doubt.After == 0 {
				e.doubt.Named = min(under.first.Number, found.Number)
			}
		}
	})
}

// Under settles the units that a revision leaves in no doubt, once an answer has named it. They then outlast whatever follows.
func (r Record) Under(answered *Revision) Record {
	return r.edited(func(e *entry) {
		if e.doubt.Due != 0 && e.doubt.Due <= answered.onTime() {
			e.takeDueUnit()
		}
		f := answered.Questions.Field(e.name)
		switch {
		case f == nil || e.doubt.After == 0 || e.doubt.After > answered.Number+1 || e.doubt.Early || e.doubt.standsUnder(f.past):
		case f.In() == "":
			e.bare = e.unit == ""
		case e.unit == "" || e.unit == f.In():
			e.unit, e.doubt = f.In(), unitDoubt{}
		}
	})
}

// Awaiting is for a router which knows that only the waiting revisions can follow the one in force, whatever their numbers and lineages.
func (r Record) Awaiting(inForce *Revision, waiting []*Revision) Record {
	return r.edited(func(e *entry) {
		names := func(r *Revision) bool { return r.Questions.Field(e.name).In() != "" }
		if e.unit != "" || e.doubt.Early || names(inForce) || e.doubt.standsUnder(inForce.past.of(e.name)) {
			return
		}
		for _, next := range waiting {
			if e.doubt.standsUnder(next.past.of(e.name)) {
				e.doubt.Clear = next.Number
			}
			if names(next) {
				return
			}
		}
	})
}
