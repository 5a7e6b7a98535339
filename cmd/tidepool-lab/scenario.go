package main

import (
	"flag"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/swarm"
)

// scenarioFlags are the options that every command which plays a scenario takes.
type scenarioFlags struct {
	flags         *flag.FlagSet
	nodes, epochs int
	turn          uint
	asks          []string
	figures       bool
	seed          uint64
	epoch         time.Duration
}

func addScenarioFlags(flags *flag.FlagSet, epoch time.Duration) *scenarioFlags {
	s := &scenarioFlags{flags: flags}
	flags.IntVar(&s.nodes, "nodes", 0, "number of starting nodes, instead of the file's")
	flags.IntVar(&s.epochs, "epochs", 0, "graded length in epoch lengths, instead of the file's")
	flags.Uint64Var(&s.seed, "seed", 0, "seed of every draw, instead of the file's")
	flags.DurationVar(&s.epoch, "epoch", epoch, "length of an epoch")
	flags.UintVar(&s.turn, "turn", 0, "one able router in this many mixes in each pass (default: as in a mesh file without turn)")
	addAsksFlag(flags, &s.asks)
	addFiguresFlag(flags, &s.figures)
	return s
}

func addAsksFlag(flags *flag.FlagSet, asks *[]string) {
	flags.Func("asks", "have the simulator ask these one-off `questions` in every epoch: groups,strings,top,rest", func(list string) error {
		*asks = strings.Split(list, ",")
		return nil
	})
}

func addFiguresFlag(flags *flag.FlagSet, figures *bool) {
	flags.BoolVar(figures, "figures", false, "add percentiles, trimmed means and a linear model to the mesh file, and grade them")
}

func figuresOption(figures bool) string {
	if !figures {
		return ""
	}
	return " --figures"
}

func asksOption(asks []string) string {
	if len(asks) == 0 {
		return ""
	}
	return " --asks " + strings.Join(asks, ",")
}

// parse reads the command line of a command whose one operand is a scenario, and expands that.
func (s *scenarioFlags) parse(args []string) (name string, plan *scenario.Plan, err error) {
	operands, err := parseFlags(s.flags, args, 1, 1)
	if err != nil {
		return "", nil, err
	}
	plan, err = s.plan(operands[0])
	return operands[0], plan, err
}

// plan expands a scenario file, or swarm:SEED, with the options applied.
func (s *scenarioFlags) plan(name string) (*scenario.Plan, error) {
	f, err := loadScenario(name)
	if err != nil {
		return nil, err
	}
	s.flags.Visit(func(given *flag.Flag) {
		switch given.Name {
		case "nodes":
			f.Nodes = s.nodes
		case "epochs":
			f.Epochs = s.epochs
		case "figures":
			f.Figures = s.figures
		case "asks":
			f.Asks = s.asks
		case "seed":
			f.Seed = s.seed
		}
	})
	plan, err := scenario.Expand(f, s.epoch)
	if err != nil {
		return nil, err
	}
	if s.turn != 0 {
		plan.Turn = int(min(s.turn, math.MaxInt32))
	}
	return plan, nil
}

func loadScenario(name string) (scenario.File, error) {
	text, fromSwarm := strings.CutPrefix(name, "swarm:")
	if !fromSwarm {
		return scenario.Load(name)
	}
	seed, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return scenario.File{}, fmt.Errorf("%q must end in a seed, as in swarm:17", name)
	}
	return swarm.Scenario(seed), nil
}
