package mesh

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A number is stored with its unit, and counts only in a field of that unit. No revision changes a name's unit, but
// those of earlier releases could, and two rivals may each add the name. See journal/one-unit-for-a-name.md.

// unitState says what is known of a number's unit.
type unitState uint8

const (
	// unitUnstated is that of a number as it is parsed, or as an earlier release stored it. A router keeps none so.
	unitUnstated unitState = iota
	unitKnown
	// unitAwaited is that of a first record's number whose field the router has yet to hear of.
	unitAwaited
	// unitInDoubt lasts until the number is set again.
	unitInDoubt
)

// These are shown in the place of a unit.
const (
	unknownUnit Unit = "not known"
	unnamedUnit Unit = "not named"
)

// otherUnit is the unit of a number that is not known to be in the field's, or "".
func (f *Field) otherUnit(e *entry) Unit {
	switch {
	case f.Kind != KindNumber:
		return ""
	case e.unitState == unitInDoubt:
		return unknownUnit
	case e.unitState == unitKnown && e.unit != f.In():
		return cmp.Or(e.unit, unnamedUnit)
	}
	return ""
}

func (f *Field) whyOtherUnit(e *entry) string {
	return fmt.Sprintf("its unit is %s, and the field's is %s; set it again", f.otherUnit(e), cmp.Or(f.In(), unnamedUnit))
}

func (e *entry) isNumberWith(state unitState) bool {
	return !e.value.isCategory && e.unitState == state
}

// takeUnit gives a number the one unit that some revisions have for its name, and reports whether any has the name.
func (e *entry) takeUnit(revisions ...*Revision) (named bool) {
	for _, r := range revisions {
		f := r.Questions.Field(e.name)
		switch {
		case f == nil || f.Kind != KindNumber:
		case !named:
			e.unit, e.unitState, named = f.In(), unitKnown, true
		case f.In() != e.unit:
			e.doubtUnit()
			return true
		}
	}
	return named
}

func (e *entry) doubtUnit() { e.unit, e.unitState = "", unitInDoubt }

// SetIn gives the numbers that have just been set, at a given time, the units in force.
// A write that only the newest revision allows may be meant in the units of either.
func (r Record) SetIn(at time.Time, inForce, newest *Revision) Record {
	needsNewest := func(e entry) bool {
		f := inForce.Questions.Field(e.name)
		return e.justSet(at) && (f == nil || !f.Allows(e.value))
	}
	meant := []*Revision{inForce}
	if slices.ContainsFunc(r.entries, needsNewest) {
		meant = append(meant, newest)
	}
	return r.edited(func(e *entry) {
		if e.isNumberWith(unitUnstated) && e.justSet(at) {
			e.takeUnit(meant...)
		}
	})
}

// GivenWith gives the numbers of a first record the units of the mesh file's questions.
func (r Record) GivenWith(file *Revision) Record {
	return r.edited(func(e *entry) {
		if e.isNumberWith(unitUnstated) && !e.takeUnit(file) {
			e.unitState = unitAwaited
		}
	})
}

// WithAwaitedUnits gives the numbers that the mesh file had no field for the units of the revisions that have one.
func (r Record) WithAwaitedUnits(held []*Revision) Record {
	return r.edited(func(e *entry) {
		if e.isNumberWith(unitAwaited) {
			e.takeUnit(held...)
		}
	})
}
