package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

// Eight of nine go, and the last one has heard three goodbyes.
func TestAUsualCountMayLackSomeOfThoseThatLeftPolitely(t *testing.T) {
	history := func(do cases.Verb) cases.Case {
		return cases.Case{Nodes: 9, Faults: []cases.Fault{{Do: do, Nodes: sequence(0, 8), At: 2.2}}, Replies: []cases.Reply{
			saidBy(sequence(0, 9), 1, wholeWith(0)), saidBy(sequence(0, 9), 2, wholeWith(0)),
		}}
	}
	last := []int{8}
	try(t, []cases.Case{
		tried(history(cases.Leave), "three are taken off", "", saidBy(last, 3, shortOf(6, 2.5))),
		tried(history(cases.Leave), "it is short of nobody", cases.Label, saidBy(last, 3, shortOf(1, 2.5))),
		tried(history(cases.Leave), "it says whole", cases.Label, saidBy(last, 3, wholeWith(0))),
		tried(history(cases.Crash), "they had crashed", cases.Label, saidBy(last, 3, shortOf(6, 2.5))),
	})
}
