package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

func TestAWordAfterARefusalCoversNoLaterCut(t *testing.T) {
	// Three of 12 are written off. Three more are then cut off, and say whole.
	convicted := func(lastAnswer float64) bool {
		g := NewGrader(historyOf(cases.Case{Nodes: 12, Faults: []cases.Fault{
			{Do: cases.Crash, Nodes: sequence(9, 12), At: 1.2}, {Do: cases.AcceptLosses, Nodes: []int{0}, At: 4.2}, {Do: cases.Cut, Nodes: sequence(0, 3), At: 4.3},
		}}))
		observe(t, g, saidBy(sequence(0, 12), 1, wholeWith(0)))
		observe(t, g, saidBy(sequence(0, 9), lastAnswer, shortOf(12, 1.5)))
		observe(t, g, saidBy(sequence(0, 3), 9, wholeWith(0)))
		return g.Report().firstKind() == KindUnlabeled
	}
	if !convicted(4) {
		t.Fatal("it passes even without a refusal")
	}
	if !convicted(3.5) || !convicted(2.5) {
		t.Error("three of nine may say whole")
	}
}

// Three of 8 are written off amid refusals. The first answer after that is whole, and the next may miss one more.
func TestALossJustAfterAWordAmidRefusalsHasARightLabel(t *testing.T) {
	history := func(word float64, later ...cases.Fault) cases.Case {
		return cases.Case{
			Nodes:   8,
			Faults:  append([]cases.Fault{{Do: cases.Crash, Nodes: sequence(5, 8), At: 1.2}, {Do: cases.AcceptLosses, Nodes: []int{0}, At: word}}, later...),
			Replies: []cases.Reply{saidBy(sequence(0, 8), 1, wholeWith(0)), saidBy(sequence(0, 5), 3.5, wholeWith(0))},
		}
	}
	loss := cases.Fault{Do: cases.Crash, Nodes: []int{4}, At: 3.8}
	try(t, []cases.Case{
		tried(history(3.1, loss), "whole", cases.Label, saidBy(sequence(0, 4), 4, wholeWith(0))),
		tried(history(3.1, loss), "partition", "", saidBy(sequence(0, 4), 4, shortOf(5, 4))),
		tried(history(3.4, loss), "partition after a later word", "", saidBy(sequence(0, 4), 4, shortOf(5, 4))),
		tried(history(3.4, loss), "short of the forgiven", cases.Label, saidBy(sequence(0, 4), 4, shortOf(8, 4))),
		tried(history(3.1), "partition without a loss", cases.Label, saidBy(sequence(0, 5), 4, shortOf(5, 4))),
	})
}
