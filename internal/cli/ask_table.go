package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/query"
)

// asText quotes a member's string if it has characters that do not show, or could pass for a remark of the table's.
func asText(text string) string {
	if strings.IndexAny(text, `("`) == 0 || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// askTable prints one answer to a one-off question, and gathers the notes that its cells call for.
type askTable struct {
	*tidepool.AskAnswer
	notes []string
}

func printAskAnswer(w io.Writer, answer *tidepool.AskAnswer) error {
	a, t := &askTable{AskAnswer: answer}, newTable(w)
	fmt.Fprintf(t, "%sRouters\t%s\n", describeHeading(a.Heading), formatNumber(a.Count))
	if a.Missed.High > 0 {
		fmt.Fprintf(t, "Missed\t%s of them had not heard the question, and are in no figure\n", formatRouters(a.Missed.Low, a.Missed.High))
	}
	columns := slices.DeleteFunc(slices.Clone(a.Columns), isList)
	if len(a.By) == 0 && !slices.ContainsFunc(columns, func(c tidepool.AskColumn) bool { return c.Field == "" }) {
		fmt.Fprintf(t, "Matching\t%s\n", formatNumber(a.Rows[0].Count))
	}
	if len(columns) > 0 {
		a.printRows(t, columns)
	}
	for _, c := range a.Columns {
		if isList(c) {
			a.printList(t, c)
		}
	}
	if a.Unseen > 0 {
		a.note(fmt.Sprintf("A group that has no row may still have up to %d routers.", a.Unseen))
	}
	if a.Sampled {
		a.note("So many values occur that the rarer ones shown are a sample, and not the commonest.")
	}
	if len(a.notes) > 0 {
		fmt.Fprintf(t, "\n%s\n", strings.Join(a.notes, "\n"))
	}
	return t.Flush()
}

func isList(c tidepool.AskColumn) bool {
	return query.Kind(c.Kind) == query.Top || query.Kind(c.Kind) == query.Bottom
}

func (a *askTable) note(text string) {
	if !slices.Contains(a.notes, text) {
		a.notes = append(a.notes, text)
	}
}

func (a *askTable) printRows(w io.Writer, columns []tidepool.AskColumn) {
	cells := slices.Clone(a.By)
	for _, c := range columns {
		cells = append(cells, c.Name)
	}
	if fmt.Fprintf(w, "\n%s\n", strings.Join(cells, "\t")); len(a.Rows) == 0 {
		a.note("No router was found to pass the filter.")
	}
	for _, row := range a.Rows {
		for i, by := range a.By {
			if cells[i] = "(missing)"; row.By[by] != nil {
				cells[i] = asText(*row.By[by])
			}
		}
		for i, c := range columns {
			cells[len(a.By)+i] = a.cell(c, row.Figures[c.Name])
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
}

func (a *askTable) cell(c tidepool.AskColumn, f tidepool.AskFigure) string {
	switch kind, s := query.Kind(c.Kind), scaleOf(mesh.Unit(c.Unit)); {
	case f.Status == tidepool.StatusMinGroup:
		if a.MinGroup > 0 { // earlier releases do not say
			a.note(fmt.Sprintf("(too few): under %d routers have a value, so it is kept private (min_group).", a.MinGroup))
		}
		return "(too few)"
	case f.Status == tidepool.StatusNoValues:
		return "(no values)"
	case f.Value == nil:
		return notConverged
	case f.Exact != nil && *f.Exact:
		return s.value(*f.Value)
	case kind == query.Min:
		return s.value(*f.Value) + " or less"
	case kind == query.Max:
		return s.value(*f.Value) + " or more"
	case kind == query.Variance:
		return s.squared().figure(f.Number())
	default:
		return s.figure(f.Number())
	}
}

func (a *askTable) printList(w io.Writer, c tidepool.AskColumn) {
	f := a.Rows[0].Figures[c.Name]
	switch {
	case f.Exact == nil:
		fmt.Fprintf(w, "\n%s: %s\n", c.Name, a.cell(c, f))
	case *f.Exact:
		fmt.Fprintf(w, "\n%s\n", c.Name)
	default:
		fmt.Fprintf(w, "\n%s, which may lack some routers\n", c.Name)
	}
	for i, item := range f.Values {
		name := "(no name)"
		if item.Name != "" {
			name = asText(item.Name)
		}
		fmt.Fprintf(w, "%3d\t%s\t%s\n", i+1, scaleOf(mesh.Unit(c.Unit)).value(item.Value), name)
	}
}
