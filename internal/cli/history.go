package cli

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func historyCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	period := flags.String("period", string(tidepool.Hour), "`PERIOD` is hour, day or month")
	by := flags.String("by", "", "the category `FIELD` to count by (default the regions)")
	group := flags.String("group", "", "print the count, means and sums of this one `VALUE` of that field")
	asJSON := flags.Bool("json", false, "print the API's reply")
	asCSV := flags.Bool("csv", false, "print every figure with its bounds, for a spreadsheet")
	return func(ctx context.Context, _ []string) error {
		if *asJSON && *asCSV {
			return usageError("choose one of --json and --csv")
		}
		if !slices.Contains([]tidepool.Period{tidepool.Hour, tidepool.Day, tidepool.Month}, tidepool.Period(*period)) {
			return usageError("--period must be hour, day or month")
		}
		losses, err := client.Losses(ctx)
		if err != nil {
			return err
		}
		trend, err := client.History(ctx, tidepool.HistoryQuery{Period: tidepool.Period(*period), By: cmp.Or(*by, losses.By), Group: *group})
		printOmitted(env.Stderr, trend)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(env.Stdout, trend)
		}
		inForce, err := questionsOf(ctx, client)
		if err != nil {
			return err
		}
		columns := historyColumns(trend.Points, *group, inForce)
		if *asCSV {
			return printHistoryCSV(env.Stdout, trend, columns)
		}
		return printHistory(env.Stdout, trend, columns, losses)
	}
}

func printOmitted(w io.Writer, trend tidepool.Trend) {
	if len(trend.Omitted) > 0 {
		fmt.Fprintf(w, "The history has no room for %d more of the values, from %q on; Prometheus can keep them all.\n", len(trend.Omitted), trend.Omitted[0])
	}
	var names []string
	for _, f := range trend.OmittedFigures {
		name := strings.ReplaceAll(f.Figure, "_", " ") + " " + f.Field
		if f.Group != "" {
			name += " in " + f.Group
		}
		names = append(names, name)
	}
	if len(names) > 0 {
		fmt.Fprintf(w, "The history has no room for: %s. Prometheus can keep them all.\n", strings.Join(names, ", "))
	}
}

// historyColumn is one figure through time. Its title for programs starts with a word of ours, so that no spreadsheet takes it for a formula.
type historyColumn struct {
	short, title string
	format       func(tidepool.Number) string
	read         func(tidepool.Point) tidepool.Number
}

func formatCount(n tidepool.Number) string { return formatRouters(n.Low, n.High) }

// historyColumns covers every point, since a revision may have changed the fields within the period.
// Means and sums are over all routers, or over a group if one is named. Only those in the unit in force have no unit in their title.
func historyColumns(points []tidepool.Point, group string, inForce *mesh.Questions) []historyColumn {
	meansOf, within := func(p tidepool.Point) []tidepool.Mean { return p.Means }, ""
	if group != "" {
		meansOf, within = func(p tidepool.Point) []tidepool.Mean { return p.GroupMeans }, " in "+group
	}
	dipped, summed := map[string]bool{}, map[string]bool{}
	units := map[string][]string{} // of each field, the newest first
	for _, f := range inForce.Fields {
		units[f.Name] = []string{string(f.In())}
	}
	for _, p := range slices.Backward(points) {
		for group := range p.Counts {
			dipped[group] = dipped[group] || p.Dips[group].Served
		}
		for _, m := range meansOf(p) {
			summed[m.Field] = summed[m.Field] || m.Sum != nil
			if !slices.Contains(units[m.Field], m.Unit) {
				units[m.Field] = append(units[m.Field], m.Unit)
			}
		}
	}
	columns := []historyColumn{{"routers", "routers", formatCount, func(p tidepool.Point) tidepool.Number { return p.Count }}}
	var dips []historyColumn
	for _, group := range sortedKeys(dipped) {
		if fewest := "fewest in " + group; dipped[group] {
			dips = append(dips, historyColumn{fewest, fewest, formatCount, func(p tidepool.Point) tidepool.Number { return p.Dips[group] }})
		}
		columns = append(columns, historyColumn{group, "routers in " + group, formatCount, func(p tidepool.Point) tidepool.Number { return p.Counts[group] }})
	}
	var sums, others, ranges []historyColumn
	for _, field := range sortedKeys(summed) {
		for age, unit := range units[field] {
			find := func(p tidepool.Point) tidepool.Mean { return meanIn(meansOf(p), field, unit) }
			name, format := field+within, scaleOf(mesh.Unit(unit)).figure
			if age > 0 {
				name += " [" + cmp.Or(unit, "no unit") + "]"
			}
			mean, sum := "mean "+name, "sum "+name
			columns = append(columns, historyColumn{mean, mean, format, func(p tidepool.Point) tidepool.Number { return find(p).Mean }})
			for _, figure := range sketchedNames(points, meansOf, field) {
				title := figure + " " + name
				others = append(others, historyColumn{title, title, format, func(p tidepool.Point) tidepool.Number { return sketchedByName(find(p).Sketched)[figure] }})
			}
			if slices.ContainsFunc(points, func(p tidepool.Point) bool { return find(p).Range != nil }) {
				ranges = append(ranges, rangeColumn("range of "+mean, scaleOf(mesh.Unit(unit)), find))
			}
			if summed[field] {
				sums = append(sums, historyColumn{sum, sum, format, func(p tidepool.Point) tidepool.Number { return *cmp.Or(find(p).Sum, &tidepool.Number{}) }})
			}
		}
	}
	return slices.Concat(columns, sums, dips, others, ranges)
}

// rangeColumn has a step's lowest and highest mean as the bounds of the point's own.
func rangeColumn(title string, in scale, find func(tidepool.Point) tidepool.Mean) historyColumn {
	format := func(n tidepool.Number) string { return in.span(tidepool.Span{Low: n.Low, High: n.High, Served: true}) }
	return historyColumn{title, title, format, func(p tidepool.Point) tidepool.Number {
		m := find(p)
		if m.Range == nil {
			return m.Mean
		}
		if !m.Mean.Served {
			m.Mean.Value = (m.Range.Low + m.Range.High) / 2
		}
		return tidepool.Number{Value: m.Mean.Value, Low: m.Range.Low, High: m.Range.High, Served: true}
	}}
}

// sketchedNames lists the sketched figures that any point has of a field.
func sketchedNames(points []tidepool.Point, meansOf func(tidepool.Point) []tidepool.Mean, field string) []string {
	all := map[string]tidepool.Number{}
	for _, p := range points {
		for _, m := range meansOf(p) {
			if m.Field == field {
				maps.Copy(all, sketchedByName(m.Sketched))
			}
		}
	}
	return sortedKeys(all)
}

func sketchedByName(s *tidepool.Sketched) map[string]tidepool.Number {
	if s == nil {
		return nil
	}
	figures := map[string]tidepool.Number{}
	for p, n := range s.Percentiles {
		figures["p"+p] = n
	}
	if s.TrimmedMean.Served {
		figures["trimmed mean"] = s.TrimmedMean
	}
	return figures
}

// meanIn finds a field's mean if it is in that unit.
func meanIn(means []tidepool.Mean, field, unit string) tidepool.Mean {
	for _, m := range means {
		if m.Field == field && m.Unit == unit {
			return m
		}
	}
	return tidepool.Mean{}
}

func printHistory(w io.Writer, trend tidepool.Trend, columns []historyColumn, losses tidepool.Losses) error {
	if len(trend.Points) == 0 {
		_, err := fmt.Fprintln(w, "This node has had no answer in that period.")
		return err
	}
	t := newTable(w)
	fmt.Fprint(t, "end (UTC)\tscope")
	for _, c := range columns {
		fmt.Fprint(t, "\t", c.short)
	}
	for i, p := range trend.Points {
		if i > 0 && p.End.Sub(trend.Points[i-1].End) >= 2*seconds(trend.StepSeconds) {
			fmt.Fprint(t, "\n...\tno answer", strings.Repeat("\t", len(columns)))
		}
		if p.Alone {
			p.Scope = "alone"
		}
		fmt.Fprintf(t, "\n%s\t%s", p.End.UTC().Format(time.DateTime), p.Scope)
		for _, c := range columns {
			if n := c.read(p); n.Served {
				fmt.Fprint(t, "\t", c.format(n))
			} else {
				fmt.Fprint(t, "\t-")
			}
		}
	}
	fmt.Fprintln(t)
	missing := describeCurrent(losses)
	for _, loss := range losses.Past {
		missing = append(missing, describeLoss(loss))
	}
	if len(missing) > 0 {
		fmt.Fprintf(t, "\nRouters missing, by %s\n  %s\n", losses.By, strings.Join(missing, "\n  "))
	}
	if len(losses.CutOff) > 0 {
		fmt.Fprint(t, "\nThis router was cut off\n")
	}
	for _, cut := range losses.CutOff {
		fmt.Fprintf(t, "  %s\n", describeCut(cut))
	}
	for _, loss := range losses.OutOfReach {
		fmt.Fprintf(t, "  seen from the smaller side, %s\n", describeLoss(loss))
	}
	return t.Flush()
}

// printHistoryCSV leaves the cells of a refused number empty.
func printHistoryCSV(w io.Writer, trend tidepool.Trend, columns []historyColumn) error {
	rows := [][]string{{"end", "epoch", "scope"}}
	for _, c := range columns {
		rows[0] = append(rows[0], c.title, c.title+" (low)", c.title+" (high)")
	}
	for _, p := range trend.Points {
		row := []string{p.End.UTC().Format(time.RFC3339Nano), strconv.FormatInt(p.Epoch, 10), p.Scope}
		for _, c := range columns {
			if n := c.read(p); n.Served {
				row = append(row, mesh.Number(n.Value).String(), mesh.Number(n.Low).String(), mesh.Number(n.High).String())
			} else {
				row = append(row, "", "", "")
			}
		}
		rows = append(rows, row)
	}
	return writeCSV(w, rows)
}
