package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/sim"
)

// maxEpochRows keeps the table of a long run to the epochs in which something happened.
const maxEpochRows = 40

func printReport(out io.Writer, r *sim.Report, asJSON bool) error {
	if asJSON {
		return printJSON(out, r)
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s: %d nodes, %g s epochs, seed %d\n\n", r.Name, r.Nodes, r.EpochSeconds, r.Seed)
	printGrade(w, &r.Report)
	fmt.Fprintf(w, "bytes sent a second\t%.0f mean, %.0f busiest node\n", r.SentBytesPerSecondMean, r.SentBytesPerSecondMax)
	fmt.Fprintf(w, "mixers\t%.3g%% of the nodes in a pass, with %.1f exchanges each\n", 100*r.MixerShare, r.ExchangesPerMixer)
	if r.MissedAims > 0 {
		fmt.Fprintf(w, "aimed faults that hit nobody\t%d\n", r.MissedAims)
	}
	if r.Asks != (sim.Asks{}) {
		fmt.Fprintf(w, "one-off questions\t%v\n", &r.Asks)
	}
	packets, mixers := 0.0, 0
	for _, half := range r.Load {
		packets, mixers = max(packets, half.All.PacketsEach()), max(mixers, half.All.Mixers)
	}
	fmt.Fprintf(w, "most in a half epoch\t%.0f packets a node, %d mixers\n", packets, mixers)

	fmt.Fprint(w, "\npacket\ta node sends for each answer\tbytes\n")
	for _, t := range r.Traffic {
		fmt.Fprintf(w, "%s\t%.2f\t%.0f\n", t.Kind, t.Packets, t.Bytes)
	}
	reasons := map[int64][]string{}
	for _, refusal := range r.Refusals {
		reasons[refusal.Epoch] = append(reasons[refusal.Epoch], fmt.Sprintf("%d: %s", refusal.Nodes, refusal.Reason))
	}
	printEpochs(w, r.Epochs, reasons)
	for _, f := range r.Overlooked {
		fmt.Fprintln(w, f)
	}
	return w.Flush()
}

// printExceptions writes the rows that most runs do without.
func printExceptions(w io.Writer, unlucky int, outages check.Outages) {
	if unlucky > 0 {
		fmt.Fprintf(w, "excused as unlucky\t%d answers\n", unlucky)
	}
	if outages.Faults > 0 {
		fmt.Fprintf(w, "ids lost to outages\t%v\n", outages)
	}
}

// printGrade writes tab-separated rows.
func printGrade(w io.Writer, r *check.Report) {
	worst := r.WorstError
	fmt.Fprintf(w, "wrong answers\t%d of %d, in %d epochs; %d had only the weaker check\n", r.Wrong, r.AnswersChecked, r.EpochsChecked, r.WeaklyChecked)
	if r.Eligible == 0 {
		fmt.Fprintln(w, "answered share\tnone: no node was up through an epoch and one more")
	} else {
		fmt.Fprintf(w, "answered share\t%.3f%% (%.3f%% with variances and model counts)\n", 100*r.AnsweredShare, 100*r.FullShare)
	}
	fmt.Fprintf(w, "epoch ids refused\t%d\n", len(r.RefusedEpochs))
	printExceptions(w, r.Unlucky, r.Outages)
	fmt.Fprintf(w, "answer age\t%.1f s p50, %.1f s p99\n", r.AgeP50Seconds, r.AgeP99Seconds)
	fmt.Fprintf(w, "time to show\t%v\n", r.TimeToShow)
	fmt.Fprintf(w, "served after the end\t%.1f s p50, %.1f s p99\n", r.ServedP50Seconds, r.ServedP99Seconds)
	fmt.Fprintf(w, "worst error\tcount %.2g, mean %.2g, fraction %.2g, variance %.2g\n", worst.Count, worst.Mean, worst.Fraction, worst.Variance)
}

// printEpochs writes tab-separated rows, with the reasons for refusals where they are known.
func printEpochs(w io.Writer, epochs []check.EpochGrade, reasons map[int64][]string) {
	fmt.Fprint(w, "\nepoch\tends\tanswered\tpartition\twrong\trefusals\n")
	for _, e := range epochs {
		if len(epochs) <= maxEpochRows || e.Answered < e.Eligible || e.Wrong > 0 {
			fmt.Fprintf(w, "%d\t%g\t%d of %d\t%d\t%d\t%s\n", e.ID, e.End, e.Answered, e.Eligible, e.Partition, e.Wrong, strings.Join(reasons[e.ID], "; "))
		}
	}
}
