package mesh

import (
	"fmt"
	"slices"
	"strings"
)

// Diff describes, one change a line, what turns old into revised. It is empty if they are the same.
func Diff(old, revised *Questions) []string {
	var changes []string
	if old.minGroup != revised.minGroup {
		changes = append(changes, fmt.Sprintf("changes %s from %d to %d", minGroupKey, old.minGroup, revised.minGroup))
	}
	before, after := old.sections(), revised.sections()
	for _, s := range before {
		if !slices.ContainsFunc(after, s.sameName) {
			changes = append(changes, fmt.Sprintf("removes %s %s", s.kind, s.name))
		}
	}
	for _, s := range after {
		if i := slices.IndexFunc(before, s.sameName); i >= 0 {
			changes = append(changes, before[i].changesTo(s)...)
			continue
		}
		var settings []string
		for _, each := range s.settings {
			settings = append(settings, each.key+" = "+each.value)
		}
		changes = append(changes, fmt.Sprintf("adds %s %s: %s", s.kind, s.name, strings.Join(settings, ", ")))
	}
	for _, f := range old.Fields {
		if loss := narrowing(f, revised.Field(f.Name)); loss != "" {
			changes = append(changes, fmt.Sprintf("stored values of %s become missing %s", f.Name, loss))
		}
	}
	return changes
}

func (s section) sameName(other section) bool { return s.kind == other.kind && s.name == other.name }

func (s section) value(key string) string {
	for _, each := range s.settings {
		if each.key == key {
			return each.value
		}
	}
	return ""
}

func (s section) changesTo(revised section) []string {
	var changes []string
	subject := fmt.Sprintf("changes %s %s:", s.kind, s.name)
	for _, each := range s.settings {
		if revised.value(each.key) == "" {
			changes = append(changes, fmt.Sprintf("%s drops %s = %s", subject, each.key, each.value))
		}
	}
	for _, each := range revised.settings {
		switch was := s.value(each.key); was {
		case each.value:
		case "":
			changes = append(changes, fmt.Sprintf("%s sets %s = %s", subject, each.key, each.value))
		default:
			changes = append(changes, fmt.Sprintf("%s %s from %s to %s", subject, each.key, was, each.value))
		}
	}
	return changes
}

// narrowing says which values old allows and revised does not, or returns "".
func narrowing(old, revised *Field) string {
	if revised == nil {
		return ""
	}
	if old.Kind != revised.Kind {
		return "on every router"
	}
	var cases []string
	for _, v := range old.Values {
		if !revised.Allows(Category(v)) {
			cases = append(cases, quote(v))
		}
	}
	if old.Open && !revised.Open {
		cases = append(cases, "not listed")
	}
	if revised.Range.Min > old.Range.Min {
		cases = append(cases, "below "+formatNumber(revised.Range.Min))
	}
	if revised.Range.Max < old.Range.Max {
		cases = append(cases, "above "+formatNumber(revised.Range.Max))
	}
	if revised.MaxAge != 0 && (old.MaxAge == 0 || revised.MaxAge < old.MaxAge) {
		cases = append(cases, "older than "+formatDuration(revised.MaxAge))
	}
	if len(cases) == 0 {
		return ""
	}
	return "where they are " + strings.Join(cases, " or ")
}
