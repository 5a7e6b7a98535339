package mesh

import (
	"cmp"
	"fmt"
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

// Skipping returns r for a router that has missed the revisions between two. A unit that only the later names may not be its field's first.
func (r Record) Skipping(before, after *Questions) Record {
	return r.edited(func(e *entry) {
		if e.unit == "" && before.Field(e.name) != nil && before.Field(e.name).In() == "" && after.Field(e.name).In() != "" {
			e.unit = unknownUnit
		}
	})
}
