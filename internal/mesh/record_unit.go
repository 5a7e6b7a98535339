package mesh

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A number means nothing without its unit, and a revision converts none. So each keeps the unit that it was set in, and
// counts only while its field has that one. A number that was set in none takes the first that its field is given,
// and counts under none too, so that such a revision can be undone.

func (f *Field) inOtherUnit(e *entry) bool {
	return e.unit != "" && f.Kind == KindNumber && e.unit != f.In() && (!e.bare || f.In() != "")
}

func (f *Field) whyOtherUnit(e *entry) string {
	return fmt.Sprintf("its unit is %s, and the field's is %s; set it again", e.unit, cmp.Or(f.In(), "not named"))
}

// WithUnits returns r with the unit of the questions in force on each number that has none yet, whether they allow it or not.
// A number whose field is still to come, or that was set for waiting questions which name no unit, goes by those.
func (r Record) WithUnits(inForce *Questions, waiting ...*Questions) Record {
	return r.edited(func(e *entry) {
		f := inForce.Field(e.name)
		if next := e.allowedBy(waiting); next != nil && (f == nil || f.Kind != KindNumber || e.bare && next.In() == "" && !f.Allows(e.value)) {
			f = next
		}
		e.takeUnit(f)
	})
}

// MeantFor returns r with each number that has no unit yet in that of the first of some questions that allow it.
func (r Record) MeantFor(all ...*Questions) Record {
	return r.edited(func(e *entry) { e.takeUnit(e.allowedBy(all)) })
}

// SetIn is MeantFor for the values that have just been set, at a given time.
func (r Record) SetIn(at time.Time, all ...*Questions) Record {
	return r.unitsOf(func(e *entry) bool { return e.justSet(at) }, func(e *entry) *Field { return e.allowedBy(all) })
}

// JoiningUnder returns r for a new router that finds a revision in force, which began some time before an uptime.
// A number that may be older than that is in the mesh file's unit. If other revisions may have changed that meanwhile, it is in no known one.
func (r Record) JoiningUnder(file, found *Revision, age, uptime time.Duration) Record {
	return r.edited(func(e *entry) {
		if e.unit != "" || e.inBootOfWrite() && e.carried(uptime).Proved <= age {
			return
		}
		if found.mayHaveChangedUnit(e.name, file) {
			e.unit = unknownUnit
		}
		e.takeUnit(file.Questions.fieldOf(e))
	})
}

// mayHaveChangedUnit reports whether there are signs that the revisions between the mesh file and r gave a field another unit than either does.
func (r *Revision) mayHaveChangedUnit(field string, file *Revision) bool {
	is := r.Questions.Field(field)
	return r.Number > 1 && is != nil && (file.Questions.Field(field).In() != is.In() || r.replacesUnit(field, 1))
}

// WithUnitsIfSetBefore is WithUnits for the values whose dates do not show them to be from a given time or later.
func (r Record) WithUnitsIfSetBefore(at time.Time, q *Questions) Record {
	return r.unitsOf(func(e *entry) bool { return e.setAt < at.UnixMilli() }, q.fieldOf)
}

func (r Record) unitsOf(chosen func(*entry) bool, field func(*entry) *Field) Record {
	return r.edited(func(e *entry) {
		if chosen(e) {
			e.takeUnit(field(e))
		}
	})
}

func (q *Questions) fieldOf(e *entry) *Field { return q.Field(e.name) }

func (e *entry) allowedBy(all []*Questions) *Field {
	for _, q := range all {
		if f := q.fieldOf(e); f != nil && f.Allows(e.value) {
			return f
		}
	}
	return nil
}

func (e *entry) takeUnit(f *Field) {
	if e.unit == "" && f != nil && f.Kind == KindNumber && !e.value.isCategory {
		e.unit, e.bare = f.In(), e.bare || f.In() == ""
	}
}

// unknownUnit is that of a number whose field may have had a unit that the router never saw.
const unknownUnit Unit = "not known"

// DoubtingIfSetBefore gives no known unit to the numbers from before a time, if their field may have changed its unit in some revision up to then.
func (r Record) DoubtingIfSetBefore(at time.Time, file, last *Revision) Record {
	return r.edited(func(e *entry) {
		if e.unit == "" && !e.bare && e.setAt < at.UnixMilli() && last.mayHaveChangedUnit(e.name, file) {
			e.unit = unknownUnit
		}
	})
}

// Skipping returns r for a router that goes from one revision to another, and may have been away while those between were in force.
// A unit that only the later names is its field's first only if the router has held all of those, and none names another.
// If the router has kept up with its mesh, it is the first unless the lineage says otherwise.
func (r Record) Skipping(before, after *Revision, held []*Revision, keptUp bool) Record {
	between, known := after.since(before, held)
	return r.edited(func(e *entry) {
		was, unit := before.Questions.Field(e.name), after.Questions.Field(e.name).In()
		namesAnother := func(r *Revision) bool { return cmp.Or(r.Questions.Field(e.name).In(), unit) != unit }
		first := (keptUp || known && !slices.ContainsFunc(between, namesAnother)) && !after.replacesUnit(e.name, before.Number)
		if e.unit == "" && was != nil && was.In() == "" && unit != "" && !first {
			e.unit, e.bare = unknownUnit, true
		}
	})
}
