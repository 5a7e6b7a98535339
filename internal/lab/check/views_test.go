package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

// Behind a short cut a router may hold the others' answer, and one that starts beside it may get it from there.
func TestARouterThatStartsBehindACutMayServeTheOthersAnswerOnlyIfTheCutIsShort(t *testing.T) {
	healed := func(name string, at float64, broken cases.Promise) cases.Case {
		return cases.Case{
			Name: name, Nodes: 100, Broken: broken,
			Faults:  []cases.Fault{{Do: cases.Cut, Nodes: sequence(0, 2), At: 2.9, Until: at}, {Do: cases.Crash, Nodes: []int{0}, At: 2.95, Until: 3.05}},
			Replies: []cases.Reply{{By: 0, End: 3, Covers: sequence(2, 100), Scope: wholeWith(0)}},
		}
	}
	try(t, []cases.Case{healed("a cut of 0.24", 3.14, ""), healed("a cut of 0.26", 3.16, cases.Numbers)})
}

// A process whose line has been dark since it started can have the others' answer only from its disk.
func TestARouterThatStartsInAShortBlackoutMayNotServeTheOthersAnswer(t *testing.T) {
	try(t, []cases.Case{{
		Name: "a blackout of 0.24", Nodes: 100, Broken: cases.Numbers,
		Faults:  []cases.Fault{{Do: cases.Blackout, Nodes: []int{0}, At: 2.9, Until: 3.14}, {Do: cases.Crash, Nodes: []int{0}, At: 2.95, Until: 3.05}},
		Replies: []cases.Reply{{By: 0, End: 3, Covers: sequence(1, 100), Scope: wholeWith(0)}},
	}})
}

func TestARouterThatAnswersForItselfMayNameJoinersOnceItsLineIsBack(t *testing.T) {
	dark := func(name string, until float64, broken cases.Promise) cases.Case {
		scope := shortOf(3, 2)
		scope.Joining = 2
		return cases.Case{
			Name: name, Nodes: 3, Broken: broken,
			Faults:  []cases.Fault{{Do: cases.Crash, Nodes: []int{0, 1}, At: 2.01, Until: 2.23}, {Do: cases.Blackout, Nodes: []int{2}, At: 2.4, Until: until}},
			Replies: []cases.Reply{saidBy(sequence(0, 3), 1.5, wholeWith(0)), {By: 2, End: 3, Covers: []int{2}, Scope: scope}},
		}
	}
	try(t, []cases.Case{dark("back for the last quarter", 2.72, ""), dark("dark through the pass", 3.7, cases.Label)})
}
