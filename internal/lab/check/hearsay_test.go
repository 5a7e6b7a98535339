package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

func TestRoutersCannotGoByAnAnswerOfWhichNoWordCanHaveCome(t *testing.T) {
	two := []int{0, 1}
	history := func(name string, broken cases.Promise, faults ...cases.Fault) cases.Case {
		c := cases.Case{Nodes: 3, Faults: append(faults, cases.Fault{Do: cases.Wipe, Nodes: two, At: 1.2, Until: 1.6}), Replies: []cases.Reply{
			saidBy(sequence(0, 3), 1, wholeWith(0)), saidBy(two, 3, shortOf(3, 1.5)), saidBy(two, 3.5, shortOf(3, 1.5)), saidBy(two, 4, shortOf(3, 1.5)),
		}}
		return tried(c, name, broken, saidBy(two, 8, shortOf(3, 1.5)))
	}
	third := func(do cases.Verb, at float64) cases.Fault { return cases.Fault{Do: do, Nodes: []int{2}, At: at} }
	try(t, []cases.Case{
		history("the third fails after they come up", "", third(cases.Crash, 1.7)),
		history("the third fails before", cases.Label, third(cases.Crash, 1.4)),
		history("the third is cut off after they come up", "", third(cases.Cut, 1.7)),
		history("the third is cut off before", cases.Label, third(cases.Cut, 1.4)),
	})
}
