package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidepool.example/tidepool/internal/lab/baseline"
	"tidepool.example/tidepool/internal/lab/sim"
)

// mostRounds is far more than any mesh needs.
const mostRounds = 1000

func runConverge(args []string, stdout, stderr io.Writer) error {
	flags := newFlags("converge FILE", stderr)
	methods := baseline.Methods()
	method := methods[0]
	flags.Func("method", "the `baseline`: push-sum (default), push-pull or push-pull-20", func(name string) error {
		i := slices.IndexFunc(methods, func(m baseline.Method) bool { return m.Name == name })
		if i < 0 {
			return errors.New("it must be push-sum, push-pull or push-pull-20")
		}
		method = methods[i]
		return nil
	})
	nodes := flags.Int("nodes", 1000, "number of nodes, instead of the file's")
	seed := flags.Uint64("seed", 1, "seed of every draw, instead of the file's")
	loss := flags.Float64("loss", 0, "share of packets lost; none is duplicated")
	rounds := flags.Int("rounds", 70, "rounds to follow")
	asJSON := flags.Bool("json", false, "print every round's errors as one JSON object")
	operands, err := parseFlags(flags, args, 1, 1)
	if err != nil {
		return err
	}
	if *rounds < 1 || *rounds > mostRounds {
		return fmt.Errorf("--rounds is %d, and must be from 1 to %d", *rounds, mostRounds)
	}
	f, err := loadScenario(operands[0])
	if err != nil {
		return err
	}
	f.Nodes, f.Seed, f.Network.Loss, f.Network.Duplicate, method.Rounds = *nodes, *seed, *loss, 0, *rounds
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	tuneCollector(ctx, f.Nodes, 1)
	bar := newProgress(stderr)
	curve, err := method.Converge(ctx, f, sim.Options{Progress: func(done float64) { bar.show(done, "") }})
	if err != nil {
		return err
	}
	if *asJSON {
		return printJSON(stdout, curve)
	}
	printNeeds(stdout, "every node", curve, 0)
	printNeeds(stdout, "99% of the nodes", curve, 0.01)
	return nil
}

func printNeeds(w io.Writer, who string, curve baseline.Curve, shareOff float64) {
	if rounds, ok := curve.Needs(shareOff); ok {
		fmt.Fprintf(w, "%s within tolerance: %d rounds, %.0f bytes a node\n", who, rounds, float64(rounds)*curve.BytesPerRound)
	} else {
		fmt.Fprintf(w, "%s within tolerance: not after %d rounds\n", who, rounds)
	}
}
