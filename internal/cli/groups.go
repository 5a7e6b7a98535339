package cli

import (
	"fmt"
	"io"
	"slices"
	"sort"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// usualGroups fit on a screen.
const usualGroups = 32

// largest returns the groups to print, by name, and a line about any others.
func (r report) largest(counts map[string]tidepool.Number) (groups []string, rest string) {
	groups = sortedKeys(counts)
	if r.groups == 0 || len(groups) <= r.groups {
		return groups, ""
	}
	bySize := slices.Clone(groups)
	sort.SliceStable(bySize, func(i, j int) bool { return counts[bySize[i]].Value > counts[bySize[j]].Value })
	rest = fmt.Sprintf("  These are the %d largest of %d; `tidepool stats --groups 0` prints them all.\n", r.groups, len(groups))
	return slices.DeleteFunc(groups, func(group string) bool { return !slices.Contains(bySize[:r.groups], group) }), rest
}

func (r report) printCategoryField(t io.Writer, name string) {
	f := r.answer.Fields[name]
	values, rest := r.largest(f.Counts)
	for _, value := range values {
		fmt.Fprintf(t, "  %s\t%s\t%s\n", value, formatNumber(f.Counts[value]), formatPercent(f.Fractions[value]))
	}
	fmt.Fprint(t, rest)
	if field := r.questions.Field(name); field != nil && field.Open {
		if other := field.Values[field.Bin(nil, mesh.Category(mesh.Other))]; f.Counts[other].High > 0 {
			fmt.Fprintf(t, "  To see what %q holds: tidepool ask 'count by %s'\n", other, name)
		}
	}
}

// printOmissions says how many groups the mesh had no room for.
func printOmissions(t io.Writer, f tidepool.FieldFigures) {
	const why = "the records fill more numbers than a mesh keeps"
	if f.Omitted == tidepool.OmittedLimit {
		fmt.Fprintf(t, "  Some figures are lacking: %s.\n", why)
	}
	for _, by := range sortedKeys(f.By) {
		lacking := 0
		for _, group := range f.By[by] {
			if group.Omitted == tidepool.OmittedLimit {
				lacking++
			}
		}
		if lacking > 0 {
			fmt.Fprintf(t, "  By %s, %d of %d groups lack figures: %s. `tidepool ask` gives those of any one.\n", by, lacking, len(f.By[by]), why)
		}
	}
}

func (r report) printBreakdowns(t io.Writer, f tidepool.FieldFigures, s scale) {
	for _, by := range sortedKeys(f.By) {
		sizes := make(map[string]tidepool.Number, len(f.By[by]))
		for name, group := range f.By[by] {
			sizes[name] = group.Count
		}
		groups, rest := r.largest(sizes)
		fmt.Fprintf(t, "\n  by %s\n", by)
		for _, name := range groups {
			r.printGroup(t, name, f.By[by][name], s)
		}
		fmt.Fprint(t, rest)
	}
}

func (r report) printGroup(t io.Writer, name string, g tidepool.FieldFigures, s scale) {
	fmt.Fprintf(t, "    %s\trouters %s", name, formatNumber(g.Count))
	if g.Omitted == tidepool.OmittedMinGroup {
		fmt.Fprintf(t, "\thidden: min_group is %d", r.questions.MinGroup())
	}
	if g.Mean != nil {
		fmt.Fprintf(t, "\tmean %s", s.figure(*g.Mean))
	}
	if g.TrimmedMean != nil {
		fmt.Fprintf(t, "\ttrimmed mean %s", s.figure(*g.TrimmedMean))
	}
	if g.Median != nil {
		fmt.Fprintf(t, "\tmedian %s", s.span(*g.Median))
	}
	for _, p := range sortedKeys(g.Percentiles) {
		if p != "50" {
			fmt.Fprintf(t, "\tp%s %s", p, s.span(g.Percentiles[p]))
		}
	}
	for _, value := range sortedKeys(g.Fractions) {
		fmt.Fprintf(t, "\t%s %s", value, formatPercent(g.Fractions[value]))
	}
	fmt.Fprintln(t)
}
