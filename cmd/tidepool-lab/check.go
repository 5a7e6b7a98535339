package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"tidepool.example/tidepool/internal/lab/plot"
	"tidepool.example/tidepool/internal/lab/rig"
	"tidepool.example/tidepool/internal/plaintext"
)

func runCheck(args []string, stdout, stderr io.Writer) error {
	flags := newFlags("check HISTORY...", stderr)
	faultLog := flags.String("faults", "", "a `file` of the faults applied to whole machines, as lines of FROM UNTIL KIND MACHINES")
	slack := flags.Duration("slack", 100*time.Millisecond, "how far the machines' clocks may be apart")
	form := addSummaryFlags(flags)
	paths, err := parseFlags(flags, args, 1, math.MaxInt)
	if err != nil {
		return err
	}
	histories := make([]*rig.History, len(paths))
	for i, path := range paths {
		if histories[i], err = rig.LoadHistory(path); err != nil {
			return err
		}
	}
	var faults []rig.Fault
	if *faultLog != "" {
		parse := func(text string) ([]rig.Fault, error) { return rig.ParseFaults(text, histories[0].Setup.Machines) }
		if faults, err = plaintext.Load(*faultLog, rig.MaxListBytes, parse); err != nil {
			return err
		}
	}
	return grade(stdout, histories, faults, *slack, form)
}

// summaryForm is how a run's summary is wanted.
type summaryForm struct {
	asJSON bool
	chart  string
}

func addSummaryFlags(flags *flag.FlagSet) *summaryForm {
	var form summaryForm
	flags.BoolVar(&form.asJSON, "json", false, "print the summary as one JSON object")
	flags.StringVar(&form.chart, "chart", "", "draw the run into this .svg, .png or .pdf `file`")
	return &form
}

func grade(out io.Writer, histories []*rig.History, faults []rig.Fault, slack time.Duration, form *summaryForm) error {
	s, err := rig.Grade(histories, faults, slack)
	if err != nil {
		return err
	}
	if form.chart != "" {
		err = plot.DrawRun(s, form.chart)
	}
	if form.asJSON {
		return errors.Join(err, printJSON(out, s), s.Verdict())
	}
	return errors.Join(err, printSummary(out, s), s.Verdict())
}

func printSummary(out io.Writer, s *rig.Summary) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s: %d nodes, %g s epochs, seed %d\n\n", s.Scenario, s.Nodes, s.EpochSeconds, s.Seed)
	fmt.Fprintf(w, "processes started\t%d\n", s.Processes)
	if s.Machines > 1 {
		fmt.Fprintf(w, "machines\t%d, %d with a history; the largest is %d bytes\n", s.Machines, s.MachinesWatched, s.LargestHistoryBytes)
	}
	printGrade(w, &s.Report)
	if s.Faults > 0 {
		fmt.Fprintf(w, "answered outside faults\t%.3f%%, in %d epochs\n", 100*s.CalmShare, s.CalmEpochs)
	}
	for _, c := range s.Costs {
		fmt.Fprintf(w, "%s at %.2f\tcost the largest side %d ids", c.Kind, c.At, c.LostIDs)
		if c.MinorityID > 0 {
			fmt.Fprintf(w, "; the others answered from id %d", c.MinorityID)
		} else if c.Kind == rig.Partition {
			fmt.Fprint(w, "; the others did not all answer")
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "bytes sent a second\t%.0f mean, %.0f busiest node\n", s.SentMean, s.SentMax)
	fmt.Fprintf(w, "one process\t%.3f%% of a core; %.2f MiB private, %.2f at most\n", s.CPUPercent, s.PrivateMiBMean, s.PrivateMiBMax)
	fmt.Fprintf(w, "the median machine\t%.0f%% busy\n", s.MachineCPUPercent)
	if s.NetworkFault != "" {
		fmt.Fprintf(w, "warning\t%s\n", s.NetworkFault)
	}
	fmt.Fprintf(w, "starved\t%d half epochs of a process, which may then be counted or not\n", s.Starved)
	fmt.Fprintf(w, "slowest join\t%.1f s; %d never joined\n", s.SlowestJoinSeconds, s.Unjoined)
	fmt.Fprintf(w, "records read back after a restart\t%d\n", s.RecordsChecked)
	reasons := map[int64][]string{}
	for epoch, remarks := range s.Remarks {
		for _, remark := range slices.Sorted(maps.Keys(remarks)) {
			reasons[epoch] = append(reasons[epoch], fmt.Sprintf("%d: %s", remarks[remark], remark))
		}
	}
	printEpochs(w, s.Epochs, reasons)
	return w.Flush()
}
