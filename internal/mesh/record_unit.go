package mesh

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// A number counts only in the unit that it was set in, and is missing while that is in doubt. One that was set before its field had
// any is in the first, and counts under none too, so that such a revision can be undone.
// Whether it counts follows from the number and the field alone. The functions here only write down what the router has
// learnt, so one that runs late can withhold a number and cannot mislabel it. Only Minding must run at once. See journal/units-of-numbers.md.

// unitDoubt is zero once a number's unit is settled. Until then the number counts only if its field can have had no other.
type unitDoubt struct {
	// After is one more than the number of the latest revision that it can have been set under.
	After uint32 `json:"after"`
	// Clear is the number of a revision before which the field had no unit, as the router saw for itself.
	Clear uint32 `json:"clear,omitempty"`
	// Early marks a number of the first record until its router has an answer of most of its mesh.
	Early bool `json:"early,omitempty"`
	placement
	// Due is the revision that its date points to, if the router cannot show that it had that by then. DueUnit is its field's unit there.
	Due     uint32 `json:"due,omitempty"`
	DueUnit Unit   `json:"due_unit,omitempty"`
	// Astray is set if it may be in the unit of a revision that has lost or was withdrawn. No later one need tell of that.
	Astray bool `json:"astray,omitempty"`
	// Untold is the digest of a withdrawn revision that it may have been set under, and that tells nothing of those before it.
	Untold uint64 `json:"untold,omitempty"`
}

// placement is the revision that an Early number is known to have been given under on the router's side, which may be behind.
type placement struct {
	Found uint64 `json:"found,omitempty"`
	// Number is that revision's, if it named the number's unit.
	Number uint32 `json:"found_number,omitempty"`
}

// staysPlaced reports whether that settles the unit, though any revision up to the one found may have been in force elsewhere.
func (e *entry) staysPlaced(found *Revision) bool {
	p, past := e.doubt.placement, found.past.of(e.name)
	return p.Found != 0 && p.Found == found.Digest || max(past.unknown, past.other) < p.Number && found.Questions.Field(e.name).In() == e.unit
}

func (d unitDoubt) standsUnder(p unitPast) bool {
	return d.strayed() || d.After != 0 && max(p.unknown, p.other) >= max(d.Clear, 1)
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
		why += fmt.Sprintf(". An earlier release stored it, and this router may not have had revision %d yet", e.doubt.Due)
		if onTime.takeDueUnit(); f.otherUnit(&onTime) == "" {
			why += "; if no router got a revision late or under stale clocks, sign the present questions with --on-time"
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

// writtenFor is meantFor for the numbers of one write. One that makes sense only in its field's coming unit shows that all are in the newest units.
func (r Record) writtenFor(inForce, newest *Revision, written func(*entry) bool) *Revision {
	if slices.ContainsFunc(r.entries, func(e entry) bool {
		shown := inForce.Questions.Field(e.name)
		return written(&e) && shown != nil && shown.In() != e.meantFor(inForce, newest).Questions.Field(e.name).In()
	}) {
		return newest
	}
	return inForce
}

// SetIn gives the numbers that have just been set, at a given time, the units in force, or those of the newest revision if only that allows them.
func (r Record) SetIn(at time.Time, inForce, newest *Revision) Record {
	written := func(e *entry) bool { return e.unplaced() && e.justSet(at) }
	inForce = r.writtenFor(inForce, newest, written)
	return r.edited(func(e *entry) {
		if written(e) {
			e.setUnder(only(e.meantFor(inForce, newest)))
		}
	})
}

// Course lists the revisions that a router holds, oldest first, from the mesh file's questions on. Others may have lain between.
type Course struct {
	Revisions []*Revision
	// Due is the end of one's first epoch.
	Due func(*Revision) time.Time
	// Begun is the highest number that an answer has named. Such a revision stays in force when clocks go back.
	Begun uint32
	// Losers and Withdrawn may have been in force too. The first lost to a rival, and the signer of the others is no longer trusted.
	Losers, Withdrawn []*Revision
}

// begunChange reports whether the revision at an index has begun, and it or a forgotten one before it may have changed a field's unit.
func (c Course) begunChange(i int, field string) bool {
	before, r := c.Revisions[i-1], c.Revisions[i]
	f := r.Questions.Field(field)
	return r.Number <= c.Begun && (r.Number > before.Number+1 || f != nil && f.In() != before.Questions.Field(field).In())
}

// at finds the revisions that can have given a field its unit at a date, which may be unknown or stale.
// One that was due then may not have come, unless it was onTime.
func (c Course) at(field string, date time.Time, onTime bool) span {
	last := len(c.Revisions) - 1
	for last > 0 && !date.IsZero() && date.Before(c.Due(c.Revisions[last])) && !c.begunChange(last, field) {
		last--
	}
	r, later := c.Revisions[last], c.Revisions[last+1:]
	came := r.Number == 0 || !date.IsZero() && onTime && !date.Before(c.Due(r))
	if came && (len(later) == 0 || later[0].Number <= r.Number+1) {
		return only(r)
	}
	if len(later) > 0 {
		return span{first: c.Revisions[0], last: later[0].Number - 1}
	}
	return span{first: c.Revisions[0], last: r.Number}
}

// steadyDate is what mesh time showed at the write, or zero if the date has been worked out after a leap.
func (e *entry) steadyDate() time.Time {
	d := e.dating()
	if d.At == 0 || d.First != 0 || time.UnixMilli(d.At).Before(meshtime.Run{Since: d.Run}.Began()) {
		return time.Time{}
	}
	return time.UnixMilli(d.At)
}

// PlacedBy goes by their dates for the numbers that an earlier release has stored. That noted nowhere in mesh time when a revision came.
// It also holds each number whose unit is not settled against the revisions that have left the course.
func (r Record) PlacedBy(c Course) Record {
	return r.edited(func(e *entry) {
		unplaced := e.unplaced()
		if unplaced {
			date := e.steadyDate()
			under, due := c.at(e.name, date, false), c.at(e.name, date, true)
			e.setUnder(under)
			if f := due.first.Questions.Field(e.name); due != under && f != nil {
				e.doubt.Due, e.doubt.DueUnit = due.first.Number, f.In()
			}
		}
		e.mindStrays(c, unplaced)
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

// Found is the revision that a router finds in force.
type Found struct {
	*Revision
	// For is how long most of the mesh is known to have answered under it.
	For time.Duration
	// Final is set if it still does. Until then the router's peers may be behind.
	Final bool
	// File and Newest are the first and the last that the router holds.
	File, Newest *Revision
}

// Joining gives the Early numbers the units found in force, if those were when the numbers were given. No date shows that, since a
// revision may apply long after it was due, and clocks leap. So it compares two spans of uptime.
func (r Record) Joining(found Found, uptime time.Duration) Record {
	early := func(e *entry) bool { return e.doubt.Early }
	meant := r.writtenFor(found.Revision, found.Newest, early)
	return r.edited(func(e *entry) {
		was := *e
		switch {
		case !early(e) || found.Number == 0 && !found.Final:
			return
		case found.Number == 0 && e.doubt.After != 1: // it was placed under a revision that has been withdrawn
		case found.Number == 0 || found.For > 0 && e.uptimeHasAge() && e.carried(uptime).Proved <= found.For:
			under := e.meantFor(meant, found.Newest)
			e.setUnder(only(under))
			if e.doubt.Found = found.Digest; e.unit != "" {
				e.doubt.Number = found.Number
			}
			if under.Number == 0 {
				e.keepFileUnit(was)
			}
		case !e.doubt.strayed() && !e.staysPlaced(found.Revision):
			e.setUnder(span{first: found.File, last: found.Number})
			e.keepFileUnit(was)
		}
		if e.doubt.Early = !found.Final; found.Final {
			e.doubt.placement = placement{}
		}
	})
}

// keepFileUnit puts back the unit that the mesh file had when an Early number was given, since it may have been edited.
func (e *entry) keepFileUnit(was entry) {
	if was.doubt.After != 0 && was.unit != "" {
		e.unit = was.unit
	}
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
