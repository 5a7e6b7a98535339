package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

func describeHeading(h tidepool.Heading) string {
	scope := "the whole mesh"
	if h.Scope.Alone {
		scope = "ALONE: this router reaches no other, so these figures are only its own; see `tidepool status`"
	} else if h.Scope.Kind == tidepool.ScopePartition {
		scope = "PARTITION: only side " + h.Scope.Side + ", the routers that this one can reach"
	}
	if h.CoversThisRouter != nil {
		scope += ", without this router, which was cut off during the epoch"
	}
	return fmt.Sprintf("Epoch\t%d, %s to %s UTC, revision %d\nScope\t%s\n",
		h.Epoch.ID, h.Epoch.Start.UTC().Format(time.DateTime), h.Epoch.End.UTC().Format(time.TimeOnly), h.Revision, scope)
}

// report is an answer with what a member needs to read it.
type report struct {
	answer    *tidepool.Answer
	questions *mesh.Questions
	ranks     tidepool.Ranks
	losses    tidepool.Losses
	notes     []string
	all       bool
	// groups is the most of a category's values to print, or 0 for all.
	groups int
}

// notesOn lists what in a node's status changes the meaning of its answer.
func notesOn(s tidepool.Status) []string {
	switch {
	case s.Counted || s.Alone:
		return nil
	case justStarted(s):
		return []string{"this router is not counted yet"}
	}
	return []string{"this router has no receipt to prove that it is counted"}
}

// notesOnDate names the refused fields whose values a mesh without the date cannot age.
func (r report) notesOnDate() []string {
	var names []string
	for _, f := range r.questions.Fields {
		if f.MaxAge > 0 && !r.answer.Fields[f.Name].Count.Served {
			names = append(names, f.Name)
		}
	}
	if len(names) == 0 || meshtime.Known(r.answer.Epoch.End) {
		return nil
	}
	return []string{"the mesh does not have the date, so values from before a reboot have no known age; these fields can be refused until the clocks are set: " + strings.Join(names, ", ")}
}

func (r report) print(w io.Writer) error {
	t := newTable(w)
	fmt.Fprintf(t, "%sAge\t%.0f s\nRouters\t%s\n", describeHeading(r.answer.Heading), r.answer.Age.Seconds(), formatNumber(r.answer.Count))
	printMissing(t, r.answer, r.losses)
	for _, note := range slices.Concat(r.notes, r.notesOnDate()) {
		fmt.Fprintf(t, "Note\t%s\n", note)
	}
	for _, name := range sortedKeys(r.answer.Fields) {
		figures, field, title := r.answer.Fields[name], r.questions.Field(name), name
		if field != nil && field.Unit != "" {
			title += " (" + field.Unit + ")"
		}
		fmt.Fprintf(t, "\n%s\n  routers\t%s\n", title, formatNumber(figures.Count))
		printNumberField(t, figures, field)
		r.printCategoryField(t, name)
		printOmissions(t, figures)
		if r.all {
			printHistogram(t, figures.Histogram, scaleOf(field.In()).underTitle())
			r.printBreakdowns(t, figures, scaleOf(field.In()).underTitle())
		}
	}
	for _, name := range sortedKeys(r.answer.Regressions) {
		printRegression(t, name, r.answer.Regressions[name], r.questions)
	}
	r.printStanding(t)
	return t.Flush()
}

func (r report) printStanding(t io.Writer) {
	if len(r.ranks.Ranks)+len(r.ranks.Lapses) > 0 {
		fmt.Fprint(t, "\nThis router\n")
	}
	for _, rank := range r.ranks.Ranks {
		s := scaleOf(r.questions.Field(rank.Field).In())
		fmt.Fprintf(t, "  %s %s\t%s, where the median is %s\n\t  %s\n", rank.Field, s.value(rank.Value), rank.Verdict, s.span(rank.Median), rank.Text)
	}
	for _, lapse := range r.ranks.Lapses {
		fmt.Fprintf(t, "  %s\tcounts as missing: %s\n", lapse.Field, lapse.Why)
	}
}

func printNumberField(t io.Writer, f tidepool.FieldFigures, field *mesh.Field) {
	spans := scaleOf(field.In())
	s := spans.underTitle()
	if f.Mean != nil && f.Variance != nil {
		fmt.Fprintf(t, "  mean\t%s\n  variance\t%s\n", s.figure(*f.Mean), s.squared().figure(*f.Variance))
	}
	if f.TrimmedMean != nil {
		fmt.Fprintf(t, "  trimmed mean\t%s, without %s%% at each end\n", s.figure(*f.TrimmedMean), mesh.Number(field.Trim))
	}
	if f.Sum != nil {
		fmt.Fprintf(t, "  sum\t%s\n", s.figure(*f.Sum))
	}
	for _, other := range sortedKeys(f.Correlations) {
		fmt.Fprintf(t, "  correlation with %s\t%s\n", other, formatNumber(f.Correlations[other]))
	}
	if f.Median != nil {
		fmt.Fprintf(t, "  median\t%s\n", spans.span(*f.Median))
	}
	for _, p := range sortedKeys(f.Percentiles) {
		if p != "50" {
			fmt.Fprintf(t, "  percentile %s\t%s%s\n", p, spans.span(f.Percentiles[p]), beyond(p, field))
		}
	}
	if !worthShowing(f.Implausible) {
		return
	}
	if f.PlausibleMean != nil {
		fmt.Fprintf(t, "  mean of plausible values\t%s\n", s.figure(*f.PlausibleMean))
	}
	fmt.Fprintf(t, "  implausible values\t%s\n", formatNumber(*f.Implausible))
	for _, by := range sortedKeys(f.By) {
		for _, group := range sortedKeys(f.By[by]) {
			if n := f.By[by][group].Implausible; worthShowing(n) {
				fmt.Fprintf(t, "    in %s %s\t%s\n", by, group, formatNumber(*n))
			}
		}
	}
}

func worthShowing(n *tidepool.Number) bool { return n != nil && (!n.Served || n.High > 0) }

func printHistogram(t io.Writer, h *tidepool.Histogram, s scale) {
	if h == nil || len(h.Edges) == 0 {
		return
	}
	for bin, count := range h.Counts {
		switch {
		case bin == 0:
			fmt.Fprintf(t, "  under %s", s.value(h.Edges[0]))
		case bin < len(h.Edges):
			fmt.Fprintf(t, "  %s to under %s", s.value(h.Edges[bin-1]), s.value(h.Edges[bin]))
		default:
			fmt.Fprintf(t, "  %s or more", s.value(h.Edges[len(h.Edges)-1]))
		}
		fmt.Fprintf(t, "\t%s\n", formatNumber(count))
	}
}
