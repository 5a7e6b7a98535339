package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/lab/baseline"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/sim"
)

// runCompare fails only if a run does: the baselines are expected to give wrong answers.
func runCompare(args []string, stdout, stderr io.Writer) error {
	flags := newFlags("compare FILE...", stderr)
	source := addScenarioFlags(flags, time.Minute)
	only := flags.String("only", "", "play only the protocols whose names begin with this `text`, such as tidepool")
	cores := flags.Int("cores", 0, "cores to use (default: all)")
	asJSON := flags.Bool("json", false, "print the reports as one JSON array")
	names, err := parseFlags(flags, args, 1, math.MaxInt)
	if err != nil {
		return err
	}
	var rows []baseline.Row
	for _, name := range names {
		plan, err := source.plan(name)
		if err != nil {
			return err
		}
		played, err := playAll(plan, *only, *cores, newProgress(stderr))
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		rows = append(rows, played...)
	}
	if *asJSON {
		return printJSON(stdout, rows)
	}
	fmt.Fprintln(stdout, baseline.Header)
	for _, row := range rows {
		fmt.Fprintln(stdout, row)
	}
	return nil
}

func playAll(plan *scenario.Plan, only string, cores int, bar *progress) (rows []baseline.Row, err error) {
	shipped, err := sim.Shipped(plan, sim.NoSabotage)
	if err != nil {
		return nil, err
	}
	entrants := append([]baseline.Entrant{{Name: "tidepool", Protocol: shipped}}, baseline.Entrants(plan)...)
	entrants = slices.DeleteFunc(entrants, func(e baseline.Entrant) bool { return !strings.HasPrefix(e.Name, only) })
	if len(entrants) == 0 {
		return nil, fmt.Errorf("no protocol's name begins with %q; try tidepool, push or flow", only)
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	tuneCollector(ctx, plan.File.Nodes, 1)
	for i, e := range entrants {
		show := func(done float64) { bar.show((float64(i)+done)/float64(len(entrants)), " in "+plan.File.Name) }
		report, err := sim.Run(ctx, plan, e.Protocol, sim.Options{Cores: cores, Progress: show})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", e.Name, err)
		}
		rows = append(rows, baseline.Row{Protocol: e.Name, Report: report})
	}
	return rows, nil
}
