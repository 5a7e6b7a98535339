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
