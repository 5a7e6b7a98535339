package main

import (
	"errors"
	"flag"

	"tidepool.example/tidepool/internal/protocol"
)

// sabotageFlag names a rule of the protocol to break.
type sabotageFlag struct {
	name string
	rule protocol.Sabotage
}

func addSabotageFlag(flags *flag.FlagSet) *sabotageFlag {
	rules := map[string]protocol.Sabotage{
		"recovery": protocol.SabotageRecovery, "doubt": protocol.SabotageDoubt, "entry": protocol.SabotageEntry,
	}
	s := &sabotageFlag{}
	flags.Func("sabotage", "break a `rule` on purpose, to see the checks fail: recovery, doubt or entry", func(name string) error {
		rule, known := rules[name]
		if !known {
			return errors.New("it must be recovery, doubt or entry")
		}
		s.name, s.rule = name, rule
		return nil
	})
	return s
}

func (s *sabotageFlag) option() string {
	if s.name == "" {
		return ""
	}
	return " --sabotage " + s.name
}
