package mesh

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// Removals names what old asks and revised does not: a field or a model by its name, and a part of one as
// NAME.PART, where the part is a setting, a category's value or a feature. A field of a new type is removed.
// So is a min_group that falls back to the default.
func Removals(old, revised *Questions) []string {
	var removed []string
	if old.minGroup > DefaultMinGroup && revised.minGroup == DefaultMinGroup {
		removed = append(removed, minGroupKey)
	}
	after := revised.sections()
	for _, s := range old.sections() {
		i := slices.IndexFunc(after, s.sameName)
		if i < 0 || after[i].value("type") != s.value("type") {
			removed = append(removed, s.name)
			continue
		}
		kept := revised.parts(after[i])
		for _, part := range old.parts(s) {
			if !slices.Contains(kept, part) {
				removed = append(removed, s.name+"."+part.name)
			}
		}
	}
	return removed
}

// part is of a field or a model. A category's value may have the name of a setting.
type part struct {
	name    string
	isValue bool
}

func (q *Questions) parts(s section) []part {
	var parts []part
	for _, each := range s.settings {
		if each.key != "by" && each.key != "correlate" && each.key != "categories" { // their items are named instead
			parts = append(parts, part{name: each.key})
		}
	}
	if s.kind == "field" {
		f := q.Field(s.name)
		for _, by := range f.By {
			parts = append(parts, part{name: "by." + by})
		}
		for _, with := range f.Correlate {
			parts = append(parts, part{name: "correlate." + with})
		}
		for _, value := range f.Values {
			parts = append(parts, part{value, true})
		}
		return parts
	}
	if r := q.LookupRegression(s.name); r != nil {
		for _, feature := range r.Features {
			parts = append(parts, part{name: "features." + feature})
		}
		return parts
	}
	for _, feature := range q.Model(s.name).Features {
		if feature.Edges == nil {
			parts = append(parts, part{name: "categories." + feature.Field})
		}
	}
	return parts
}

// CheckRemovals refuses questions that would remove from a revision what was not asked for, as
// those from an outdated file do. Asking for a name covers all of its parts.
func CheckRemovals(from *Revision, revised *Questions, asked func(name string) bool) error {
	var unasked []string
	for _, removal := range Removals(from.Questions, revised) {
		if name, _, _ := strings.Cut(removal, "."); !asked(removal) && !asked(name) {
			unasked = append(unasked, quote(removal))
		}
	}
	if len(unasked) == 0 {
		return nil
	}
	return fmt.Errorf("this would remove %s, which revision %d has. Edit the file that `tidepool revision show` prints; "+
		"or, if you mean it, preview and sign with --remove for each", strings.Join(unasked, ", "), from.Number)
}

// Removes reports whether the signer asked for the removal of a name that Removals gives.
func (r *Revision) Removes(name string) bool {
	return bytes.Contains(r.Document, []byte("\n"+removalLine(name)))
}

// removalLine is a comment, so that the signature covers it and every version can read the revision.
func removalLine(name string) string { return "# removes " + quote(name) + "\n" }
