package mesh

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tidepool.example/tidepool"
)

// Privacy is a member's choice of what leaves the router. The zero Privacy shares every value and no name.
type Privacy struct {
	Withheld []string `json:"withheld,omitempty"` // sorted
	Name     string   `json:"name,omitempty"`
	// Lost stands for a choice that is no longer known, and withholds everything.
	Lost bool `json:"-"`
}

// Withholds ignores letter case, which a revision may change.
func (p Privacy) Withholds(field string) bool {
	return p.Lost || slices.Contains(p.Withheld, spelling(field, p.Withheld))
}

// Shared returns all that the mesh may learn of a record.
func (p Privacy) Shared(r Record) Record {
	return Record{slices.DeleteFunc(slices.Clone(r.entries), func(e entry) bool { return p.Withholds(e.name) }), p.Name}
}

// Fields lists those that a member can choose for: the ones withheld, in the record, or in any of the questions.
func (p Privacy) Fields(r Record, questions ...*Questions) []string {
	names := slices.Clone(p.Withheld)
	for name := range r.All() {
		names = append(names, name)
	}
	for _, q := range questions {
		names = append(names, q.fieldNames()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Changed applies a change to some of the known fields. If p is Lost, the others stay withheld.
func (p Privacy) Changed(change tidepool.PrivacyChange, known []string) (Privacy, error) {
	for _, name := range slices.Concat(change.Withhold, change.Share) {
		if !slices.Contains(known, spelling(name, known)) {
			return p, unknown("field", name, known)
		}
	}
	changed := Privacy{Name: p.Name}
	for _, field := range known {
		names := func(typed string) bool { return strings.EqualFold(strings.TrimSpace(typed), field) }
		switch withhold, share := slices.ContainsFunc(change.Withhold, names), slices.ContainsFunc(change.Share, names); {
		case withhold && share:
			return p, fmt.Errorf("%s cannot be both withheld and shared", field)
		case withhold || p.Withholds(field) && !share:
			changed.Withheld = append(changed.Withheld, field)
		}
	}
	if change.Name != nil {
		changed.Name = strings.TrimSpace(*change.Name)
	}
	if strings.ContainsFunc(changed.Name, func(r rune) bool { return unicode.Is(unicode.Bidi_Control, r) }) {
		return p, fmt.Errorf("name: %+q holds a character that would reorder the text around it", changed.Name)
	}
	return changed, under(checkOptionalText(changed.Name), "name")
}
