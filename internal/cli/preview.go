package cli

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/sleep"
	"tidepool.example/tidepool/internal/tally"
)

const (
	month = 30 * 24 * time.Hour
	// assumedRouters sizes messages when there is no answer to give the count.
	assumedRouters = 1000
	// A router's average since its start is too low for its first settledEpochs, by the time that it and
	// the mesh took to join. It is watched for one answer instead, if that takes no more than longestWatch.
	settledEpochs = 50
	longestWatch  = 30 * time.Second
	// growthOverhead allows for the further packets that longer messages take, with their headers and retries.
	growthOverhead = 1.25
)

// preview is what `revision preview --json` prints. Changes and traffic need a node.
type preview struct {
	Changes []string `json:"changes,omitempty"`
	// Routers is the size of mesh that the bytes are for.
	Routers uint64 `json:"routers,omitempty"`
	Current cost   `json:"current,omitzero"`
	Revised cost   `json:"revised,omitzero"`
}

// cost is that of one set of questions.
type cost struct {
	Numbers      int64   `json:"numbers"`
	HalfBytes    int     `json:"half_bytes"`
	ResultBytes  int     `json:"result_bytes"`
	MonthlyBytes float64 `json:"monthly_bytes,omitempty"`
}

func costOf(q *mesh.Questions, routers uint64) cost {
	size := sizesOf(q, routers)
	return cost{Numbers: q.Numbers(), HalfBytes: size.Half, ResultBytes: size.Candidate}
}

func previewCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	removes := removalsFlag(flags)
	asJSON := flags.Bool("json", false, "print the changes, sizes and traffic as JSON")
	var p preview
	explain := func(ctx context.Context, w io.Writer, draft draft) error {
		revised := draft.questions
		newest, status, err := newestRevision(ctx, client)
		away := awayFromNodes(flags, err)
		if err != nil && !away {
			return err
		}
		if err := mesh.CheckRevision(status.Mesh, revised, *removes); err != nil {
			return err
		}
		if err := mesh.UnitsIn(cmp.Or(status.Revision.Lineage, draft.lineage)).Check(revised); err != nil {
			return err
		}
		if demand := revised.Demand(); demand > mesh.MaxNumbers {
			fmt.Fprintf(w, "A large mesh would fill about %d numbers. Beyond %d, the last groups of the largest breakdown lose figures, percentiles first.\n",
				demand, mesh.MaxNumbers)
		}
		if away {
			p.Routers, p.Revised = assumedRouters, costOf(revised, assumedRouters)
			printSizes(w, p.Routers, p.Revised)
			fmt.Fprintln(w, "The changes and the traffic need a node: run this on a router, or name one with --http.")
			return nil
		}
		p.Changes = mesh.Diff(newest.Questions, revised)
		differ := printChanges(w, newest, revised)
		if err := mesh.CheckRemovals(newest, revised, removes.has); err != nil || !differ {
			return err
		}
		return p.estimateCost(ctx, w, client, status, revised)
	}
	return func(ctx context.Context, operands []string) error {
		draft, err := readDraft(env, operands)
		if err != nil {
			return err
		}
		if !*asJSON {
			return explain(ctx, env.Stdout, draft)
		}
		if err := explain(ctx, io.Discard, draft); err != nil {
			return err
		}
		return printJSON(env.Stdout, p)
	}
}

func sizesOf(q *mesh.Questions, routers uint64) tally.Sizes {
	return tally.LayoutOf(q).EstimateSizes(routers)
}

// printSizes gives each figure for each set of questions in turn.
func printSizes(w io.Writer, routers uint64, inTurn ...cost) {
	var numbers, halves, results, then string
	for _, c := range inTurn {
		numbers += fmt.Sprintf("%s%d", then, c.Numbers)
		halves += fmt.Sprintf("%s%d", then, c.HalfBytes)
		results += fmt.Sprintf("%s%d", then, c.ResultBytes)
		then = ", then "
	}
	fmt.Fprintf(w, "Numbers kept: %s.\nBytes in a half: %s. In a result: %s. That is for a mesh of %d.\n", numbers, halves, results, routers)
}

// estimateCost compares with the questions in force, since those are what the node has been sending.
func (p *preview) estimateCost(ctx context.Context, w io.Writer, client *tidepool.Client, status tidepool.Status, revised *mesh.Questions) error {
	current, err := questionsOf(ctx, client)
	if err != nil {
		return err
	}
	answer, err := client.Stats(ctx)
	counted := err == nil && status.Counted && answer.Count.Value >= 2 // a refusal costs only the estimate
	if p.Routers = assumedRouters; counted {
		p.Routers = uint64(answer.Count.Value)
	}
	p.Current, p.Revised = costOf(current, p.Routers), costOf(revised, p.Routers)
	printSizes(w, p.Routers, p.Current, p.Revised)
	if !counted {
		fmt.Fprintln(w, "Traffic a month: unknown until this router is counted with others.")
		return nil
	}
	seen, err := observe(ctx, w, client, status)
	if err != nil {
		return err
	}
	p.Current.MonthlyBytes = seen.monthly(seen.bytes)
	p.Revised.MonthlyBytes = seen.monthly(seen.bytesWith(sizesOf(current, p.Routers), sizesOf(revised, p.Routers)))
	fmt.Fprintf(w, "Traffic a month: this router sends %s at its rate over the last %v, and would send about %s.\n",
		formatBytes(p.Current.MonthlyBytes), seen.span.Round(time.Second), formatBytes(p.Revised.MonthlyBytes))
	if seen.exchanges == 0 {
		fmt.Fprintln(w, "It did not mix in that time. Routers that do will send more.")
	}
	return nil
}

// sending is what a router sent in a span of time.
type sending struct {
	span                      time.Duration
	bytes, exchanges, answers float64
}

func sendingBetween(before, after tidepool.Status) sending {
	span := after.UptimeSeconds - before.UptimeSeconds
	return sending{
		span:      seconds(span),
		bytes:     float64(after.Traffic.SentBytes - before.Traffic.SentBytes),
		exchanges: float64(after.Traffic.Exchanges - before.Traffic.Exchanges),
		answers:   span / after.Step().Seconds(),
	}
}

func observe(ctx context.Context, w io.Writer, client *tidepool.Client, status tidepool.Status) (sending, error) {
	period := seconds(status.EpochSeconds / 2)
	if status.UptimeSeconds >= settledEpochs*status.EpochSeconds || period > longestWatch {
		return sendingBetween(tidepool.Status{}, status), nil
	}
	fmt.Fprintf(w, "This router has only just started, so its traffic is watched for %v.\n", period)
	if !sleep.For(ctx, period) {
		return sending{}, ctx.Err()
	}
	later, err := client.Status(ctx)
	if err != nil {
		return sending{}, err
	}
	if later.NodeID != status.NodeID {
		return sending{}, errors.New("the node restarted while it was watched; try again")
	}
	return sendingBetween(status, later), nil
}

// bytesWith is what would have been sent with messages of other sizes. Each exchange carries a half, and for
// each answer the average router sends its entry and one result. The rest does not depend on the questions.
func (s sending) bytesWith(current, revised tally.Sizes) float64 {
	change := s.exchanges*float64(revised.Half-current.Half) +
		s.answers*float64(revised.Entry-current.Entry+revised.Candidate-current.Candidate)
	return max(0, s.bytes+max(change, growthOverhead*change))
}

func (s sending) monthly(bytes float64) float64 { return bytes / s.span.Seconds() * month.Seconds() }
