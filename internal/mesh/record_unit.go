package mesh

import (
	"cmp"
	"fmt"
	"slices"
)

// A number means nothing without its unit, and a revision converts none. So each keeps the unit that it was set in, and
// counts only while its field has that one. A number that was set in none takes the first that its field is given.

func (f *Field) inOtherUnit(e *entry) bool {
	return e.unit != "" && f.Kind == KindNumber && e.unit != f.In()
}

func (f *Field) whyOtherUnit(e *entry) string {
	return fmt.Sprintf("its unit is %s, and the field's is %s; set it again", e.unit, cmp.Or(f.In(), "not named"))
}

// WithUnits returns r with a unit on each value that has none yet: that of the first of some questions that allow it.
func (r Record) WithUnits(all ...*Questions) Record {
	return r.edited(func(e *entry) {
		for _, q := range all {
			if f := q.Field(e.name); e.unit == "" && f != nil && f.Allows(e.value) {
				e.unit = f.In()
				return
			}
		}
	})
}

// unknownUnit is that of a number whose field may have had a unit that the router never saw.
const unknownUnit Unit = "not known"

// Skipping returns r for a router that goes from one revision to another, and may have been away while those between were in force.
// A unit that only the later names is its field's first only if the router has held all of those, and none names another.
func (r Record) Skipping(before, after *Revision, held []*Revision) Record {
	between, known := after.since(before, held)
	return r.edited(func(e *entry) {
		was, unit := before.Questions.Field(e.name), after.Questions.Field(e.name).In()
		namesAnother := func(r *Revision) bool { return cmp.Or(r.Questions.Field(e.name).In(), unit) != unit }
		if e.unit == "" && was != nil && was.In() == "" && unit != "" && (!known || slices.ContainsFunc(between, namesAnother)) {
			e.unit = unknownUnit
		}
	})
}
