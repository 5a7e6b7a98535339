package mesh

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"strings"
)

// Units has the unit of each number field that a mesh has or has had, by name. A name keeps its unit for good,
// and having none is a unit like any other. See journal/one-unit-for-a-name.md.
type Units map[string]Unit

// unitsPrefix begins the word of a lineage that lists Units, as a URL's query. A draft lists them all, so that
// signing needs no node. A signed revision lists those that its questions lack.
const unitsPrefix = "units?"

// Units returns those of the number fields.
func (q *Questions) Units() Units {
	units := Units{}
	for _, f := range q.Fields {
		if f.Kind == KindNumber {
			units[f.Name] = f.In()
		}
	}
	return units
}

// Units returns those of r's number fields, and of the ones that were removed before it.
func (r *Revision) Units() Units { return UnitsIn(LineageIn(r.Document)).With(r.Questions.Units()) }

// UnitsIn returns the units that a lineage lists, or nil if it is one of an earlier release.
func UnitsIn(lineage string) Units {
	for word := range strings.FieldsSeq(lineage) {
		if query, found := strings.CutPrefix(word, unitsPrefix); found {
			listed, _ := url.ParseQuery(query) // it returns all that it could read
			units := Units{}
			for name := range listed {
				units[name] = Unit(listed.Get(name))
			}
			return units
		}
	}
	return nil
}

func (u Units) word() string {
	listed := url.Values{}
	for name, unit := range u {
		listed.Set(name, string(unit))
	}
	return unitsPrefix + listed.Encode()
}

// With returns the units of both. Where they differ, it takes the later.
func (u Units) With(later Units) Units {
	both := Units{}
	maps.Copy(both, u)
	maps.Copy(both, later)
	return both
}

// Beyond returns the units of the names that are no number fields of q.
func (u Units) Beyond(q *Questions) Units {
	beyond := maps.Clone(u)
	for name := range q.Units() {
		delete(beyond, name)
	}
	return beyond
}

// Check refuses questions that give a name another unit.
func (u Units) Check(revised *Questions) error {
	var changes []string
	for _, f := range revised.Fields {
		if was, known := u[f.Name]; known && f.Kind == KindNumber && was != f.In() {
			changes = append(changes, fmt.Sprintf("%s from %s to %s", f.Name, was.described(), f.In().described()))
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return fmt.Errorf("this would change the unit of %s. A name keeps its unit, since routers hold numbers in it; "+
		"add a field of another name instead", strings.Join(changes, ", and of "))
}

func (u Unit) described() string {
	if u == Fraction {
		return "a fraction (min = 0 and max = 1)"
	}
	return string(cmp.Or(u, "none"))
}

// CheckUnits refuses a revision that changes a unit of the newest, as one from an outdated draft may.
// One that an earlier release has signed stays valid.
func (f *File) CheckUnits(newest, next *Revision) error {
	if !strings.HasPrefix(LineageIn(next.Document), unitsPrefix) { // c128aa3c copies the word, behind its own
		return nil
	}
	return f.Revision.Units().With(newest.Units()).Check(next.Questions)
}
