package main

import (
	"flag"
	"fmt"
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
	seed          uint64
	epoch         time.Duration
}

func addScenarioFlags(flags *flag.FlagSet, epoch time.Duration) *scenarioFlags {
	s := &scenarioFlags{flags: flags}
	flags.IntVar(&s.nodes, "nodes", 0, "number of starting nodes, instead of the file's")
	flags.IntVar(&s.epochs, "epochs", 0, "graded length in epoch lengths, instead of the file's")
	flags.Uint64Var(&s.seed, "seed", 0, "seed of every draw, instead of the file's")
	flags.DurationVar(&s.epoch, "epoch", epoch, "length of an epoch")
	return s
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
		case "seed":
			f.Seed = s.seed
		}
	})
	return scenario.Expand(f, s.epoch)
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
