package cli

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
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
	asJSON := flags.Bool("json", false, "print the API's reply")
	asCSV := flags.Bool("csv", false, "print every figure with its bounds, for a spreadsheet")
	return func(ctx context.Context, _ []string) error {
		if *asJSON && *asCSV {
			return usageError("choose one of --json and --csv")
		}
		losses, err := client.Losses(ctx)
		if err != nil {
			return err
		}
		trend, err := client.History(ctx, tidepool.HistoryQuery{Period: tidepool.Period(*period), By: cmp.Or(*by, losses.By)})
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(env.Stdout, trend)
		case *asCSV:
			return printHistoryCSV(env.Stdout, trend)
		}
		return printHistory(env.Stdout, trend, losses)
	}
}

// historyColumn is one figure through time. Its title for programs starts with a word of ours, so that no spreadsheet takes it for a formula.
type historyColumn struct {
	short, title string
	counts       bool // of routers
	read         func(tidepool.Point) tidepool.Number
}

// historyColumns covers every point, since a revision may have changed the fields within the period.
func historyColumns(points []tidepool.Point) []historyColumn {
	groups, fields := map[string]bool{}, map[string]bool{}
	for _, p := range points {
		for group := range p.Counts {
			groups[group] = true
		}
		for _, m := range p.Means {
			fields[m.Field] = true
		}
	}
	columns := []historyColumn{{"routers", "routers", true, func(p tidepool.Point) tidepool.Number { return p.Count }}}
	for _, group := range sortedKeys(groups) {
		columns = append(columns, historyColumn{group, "routers in " + group, true, func(p tidepool.Point) tidepool.Number { return p.Counts[group] }})
	}
	for _, field := range sortedKeys(fields) {
		columns = append(columns, historyColumn{"mean " + field, "mean " + field, false, func(p tidepool.Point) tidepool.Number {
			if i := slices.IndexFunc(p.Means, func(m tidepool.Mean) bool { return m.Field == field }); i >= 0 {
				return p.Means[i].Mean
			}
			return tidepool.Number{}
		}})
	}
	return columns
}

func printHistory(w io.Writer, trend tidepool.Trend, losses tidepool.Losses) error {
	if len(trend.Points) == 0 {
		_, err := fmt.Fprintln(w, "This node has had no answer in that period.")
		return err
	}
	t, columns := newTable(w), historyColumns(trend.Points)
	fmt.Fprint(t, "end (UTC)\tscope")
	for _, c := range columns {
		fmt.Fprint(t, "\t", c.short)
	}
	for i, p := range trend.Points {
		if i > 0 && p.End.Sub(trend.Points[i-1].End) >= 2*seconds(trend.StepSeconds) {
			fmt.Fprint(t, "\n...\tno answer", strings.Repeat("\t", len(columns)))
		}
		fmt.Fprintf(t, "\n%s\t%s", p.End.UTC().Format(time.DateTime), p.Scope)
		for _, c := range columns {
			switch n := c.read(p); {
			case !n.Served:
				fmt.Fprint(t, "\t-")
			case c.counts:
				fmt.Fprint(t, "\t", formatRouters(n.Low, n.High))
			default:
				fmt.Fprint(t, "\t", formatNumber(n))
			}
		}
	}
	fmt.Fprintln(t)
	if len(losses.Current)+len(losses.Past) > 0 {
		fmt.Fprintf(t, "\nRouters missing, by %s\n", losses.By)
	}
	for _, loss := range slices.Concat(losses.Current, losses.Past) {
		fmt.Fprintf(t, "  %s\n", describeLoss(loss))
	}
	return t.Flush()
}

// printHistoryCSV leaves the cells of a refused number empty.
func printHistoryCSV(w io.Writer, trend tidepool.Trend) error {
	columns := historyColumns(trend.Points)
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
