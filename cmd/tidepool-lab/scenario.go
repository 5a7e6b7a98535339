package main

import (
	"errors"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/swarm"
	"tidepool.example/tidepool/internal/mesh"
)

// scenarioFlags are the options that every command which plays a scenario takes.
type scenarioFlags struct {
	flags         *flag.FlagSet
	nodes, epochs int
	settings      scenario.Settings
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
	addSettingsFlags(flags, &s.settings)
	addAsksFlag(flags, &s.asks)
	addFiguresFlag(flags, &s.figures)
	return s
}

func addSettingsFlags(flags *flag.FlagSet, s *scenario.Settings) {
	flags.Func("engine", "the mesh file's `engine`: seats, for the preview (default: as in a mesh file without one)", func(name string) (err error) {
		s.Engine, err = mesh.ParseEngine(name)
		return err
	})
	flags.DurationVar(&s.Step, "step", 0, "how often an epoch ends (default: as in a mesh file without step)")
	flags.Func("turn", "one able router in this `many` mixes in each pass (default: as in a mesh file without turn)", func(text string) error {
		turn, err := strconv.ParseUint(text, 10, 31)
		if err != nil {
			return errors.New("it must be a whole number, and not negative")
		}
		s.Turn = int(turn)
		return nil
	})
}

func settingsOptions(s scenario.Settings) (options string) {
	if s.Engine != mesh.Mixers {
		options += " --engine " + string(s.Engine)
	}
	if s.Step != 0 {
		options += " --step " + s.Step.String()
	}
	if s.Turn != 0 {
		options += " --turn " + strconv.Itoa(s.Turn)
	}
	return options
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
	plan.Apply(s.settings)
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
