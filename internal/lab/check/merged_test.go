package check

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

// Routers 4 and 5 write off the other four, who have had no answer since 1.5. Two of those are left when the cut heals.
func TestSidesOfOneSizeMayMergeUnderTheLabelOfEither(t *testing.T) {
	two, left := []int{4, 5}, []int{1, 2, 4, 5}
	ofTwo := func(end float64, scope cases.Scope) cases.Reply { scope.Side = "b"; return saidBy(two, end, scope) }
	merged := cases.Case{Nodes: 6, Faults: []cases.Fault{
		{Do: cases.Cut, Nodes: two, At: 0.47, Until: 2.475}, {Do: cases.Leave, Nodes: []int{0}, At: 2.13},
		{Do: cases.AcceptLosses, Nodes: two, At: 2.3}, {Do: cases.Crash, Nodes: []int{3}, At: 2.465},
	}, Replies: []cases.Reply{
		saidBy(sequence(0, 6), 0, wholeWith(0)), saidBy(sequence(0, 4), 1, shortOf(6, 0.5)), saidBy(sequence(0, 4), 1.5, shortOf(6, 0.5)),
		ofTwo(2, shortOf(6, 0.5)), ofTwo(3, wholeWith(0)),
	}}
	settled := merged
	settled.Replies = append(slices.Clone(merged.Replies), saidBy(left, 4, wholeWith(0)), saidBy(left, 4.5, wholeWith(0)))
	try(t, []cases.Case{
		tried(merged, "the label of the four", "", saidBy(left, 4, shortOf(6, 0.5))),
		tried(merged, "a size that neither had", cases.Label, saidBy(left, 4, shortOf(9, 0.5))),
		tried(settled, "that label after they have said whole", cases.Label, saidBy(left, 5, shortOf(6, 0.5))),
	})
}
