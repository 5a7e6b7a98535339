package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func reportCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	var query tidepool.ReportQuery
	flags.StringVar(&query.Month, "month", "", "the `MONTH`, such as 2027-01, or all (default the present one)")
	flags.StringVar(&query.By, "by", "", "give the groups of this category `FIELD`")
	flags.StringVar(&query.Group, "group", "", "only this one `VALUE` of that field")
	flags.BoolVar(&query.Steps, "steps", false, "give each day of the month too, or each few days")
	asJSON := flags.Bool("json", false, "print the API's reply, a line for each month")
	asCSV := flags.Bool("csv", false, "print a row for each figure and time, for a spreadsheet")
	return func(ctx context.Context, _ []string) error {
		if *asJSON && *asCSV {
			return usageError("choose one of --json and --csv")
		}
		if query.Group != "" && query.By == "" {
			return usageError("--group needs --by")
		}
		reports, err := reportsOf(ctx, client, query)
		for i, report := range reports {
			printOmittedSeries(env.Stderr, report)
			switch {
			case err != nil:
			case *asJSON:
				err = printJSON(env.Stdout, report)
			case *asCSV:
				err = writeCSV(env.Stdout, reportRows(report)[min(i, 1):])
			default:
				err = printReport(env.Stdout, report)
			}
		}
		return err
	}
}

// reportsOf skips, among all months, those from before the category or the group was added.
func reportsOf(ctx context.Context, client *tidepool.Client, query tidepool.ReportQuery) (reports []tidepool.Report, _ error) {
	months := []string{query.Month}
	if query.Month == "all" {
		newest, err := client.Report(ctx, tidepool.ReportQuery{})
		if err != nil {
			return nil, err
		}
		months = newest.Months
	}
	var lacking error
	for _, query.Month = range months {
		report, err := client.Report(ctx, query)
		if refusal, ok := errors.AsType[*tidepool.Error](err); ok && refusal.Code == http.StatusBadRequest {
			lacking = err
			continue
		} else if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	if reports == nil {
		return nil, lacking
	}
	return reports, nil
}

func seriesTitle(name tidepool.SeriesName) string {
	return strings.TrimSpace(name.Figure + " " + name.Field)
}

func printOmittedSeries(w io.Writer, report tidepool.Report) {
	for _, o := range report.Omitted {
		groups := ""
		if o.By != "" {
			groups = fmt.Sprintf(" in %d values of %s, from %q on", o.Count, o.By, o.FromGroup)
		}
		fmt.Fprintf(w, "%s has no room for %s%s.\n", report.Month, seriesTitle(o.SeriesName), groups)
	}
}

func describeAnswered(s tidepool.Stretch) string {
	inHours := func(s float64) string {
		if s < time.Hour.Seconds() {
			return seconds(s).Round(time.Second).String()
		}
		return fmt.Sprintf("%.1f h", s/time.Hour.Seconds())
	}
	text := fmt.Sprintf("answers for %s of its %.0f h", inHours(s.AnsweredSeconds), s.Until.Sub(s.From).Hours())
	if s.PartitionSeconds > 0 {
		text += fmt.Sprintf(", %s of them for one side only", inHours(s.PartitionSeconds))
	}
	return text
}

func printReport(w io.Writer, report tidepool.Report) error {
	t := newTable(w)
	part := func(title string, s tidepool.Stretch, summaryOf func(tidepool.Series) *tidepool.Summary) {
		fmt.Fprintf(t, "%s (UTC): this router had %s\n\tLowest\tMean\tHighest\t\n", title, describeAnswered(s))
		for _, series := range report.Series {
			name := seriesTitle(series.SeriesName)
			if series.By != "" {
				name += " in " + asText(series.Group)
			}
			fmt.Fprintf(t, "  %s\t%s\n", name, describeSummary(summaryOf(series), scaleOf(mesh.Unit(series.Unit))))
		}
		fmt.Fprintln(t)
	}
	part(report.Month, report.Whole, func(s tidepool.Series) *tidepool.Summary { return s.Whole })
	for i, step := range report.Steps {
		title := step.From.Format(time.DateOnly)
		if last := step.Until.AddDate(0, 0, -1); last.After(step.From) {
			title += " to " + last.Format(time.DateOnly)
		}
		part(title, step, func(s tidepool.Series) *tidepool.Summary { return s.Steps[i] })
	}
	return t.Flush()
}

func describeSummary(s *tidepool.Summary, in scale) string {
	if s == nil {
		return "\t\t\tin no answer"
	}
	note := ""
	if s.Share < 1 {
		note = fmt.Sprintf("in %.1f%% of the answers", 100*s.Share)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s", in.value(s.Lowest), in.figure(s.Mean), in.value(s.Highest), note)
}

// reportRows begins with the titles. A user's text follows a word of ours, so that no spreadsheet takes it for a formula or a date.
func reportRows(report tidepool.Report) [][]string {
	rows := [][]string{{"period", "from", "until", "answered_seconds", "partition_seconds", "figure", "group", "unit", "lowest", "mean", "mean_low", "mean_high", "highest", "share"}}
	number := func(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }
	add := func(period string, when tidepool.Stretch, series tidepool.Series, s *tidepool.Summary) {
		if s == nil {
			return
		}
		group, unit := "all", ""
		if series.By != "" {
			group = "in " + series.Group
		}
		if series.Unit != "" {
			unit = "in " + series.Unit
		}
		rows = append(rows, []string{
			period, when.From.Format(time.DateOnly), when.Until.Format(time.DateOnly), number(math.Round(when.AnsweredSeconds)), number(math.Round(when.PartitionSeconds)),
			seriesTitle(series.SeriesName), group, unit,
			number(s.Lowest), number(s.Mean.Value), number(s.Mean.Low), number(s.Mean.High), number(s.Highest), number(s.Share),
		})
	}
	for _, series := range report.Series {
		add("month", report.Whole, series, series.Whole)
		for i, s := range series.Steps {
			add("step", report.Steps[i], series, s)
		}
	}
	return rows
}
