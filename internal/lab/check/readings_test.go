package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

func TestALabelMayFollowAnyPastThatTheDisksMayHoldButNoOther(t *testing.T) {
	// Twelve become thirteen, three leave politely, and the rest lose power. Nine come back, and later a tenth,
	// which ends a fall from twelve but not one from thirteen.
	nine, ten := sequence(0, 9), sequence(0, 10)
	history := func(powerCut, tenthBack float64) cases.Case {
		return cases.Case{Nodes: 12, Faults: []cases.Fault{
			{Do: cases.Join, Nodes: []int{12}, At: 3.6}, {Do: cases.Leave, Nodes: sequence(10, 13), At: powerCut - 0.1},
			{Do: cases.Crash, Nodes: nine, At: powerCut, Until: 8.2}, {Do: cases.Crash, Nodes: []int{9}, At: powerCut, Until: tenthBack},
		}, Replies: []cases.Reply{
			saidBy(sequence(0, 12), 1, wholeWith(0)), saidBy(sequence(0, 12), 4, wholeWith(1)), saidBy(sequence(0, 13), 5, wholeWith(0)),
			saidBy(nine, 9.5, shortOf(12, 9)), saidBy(nine, 10, shortOf(12, 9)),
		}}
	}
	either, onlyThirteen, stillNine := history(5.3, 11.2), history(7.3, 11.2), history(5.3, 0)
	try(t, []cases.Case{
		tried(either, "back by one of its pasts", "", saidBy(ten, 13, wholeWith(0))),
		tried(onlyThirteen, "back by a past that no disk holds", cases.Label, saidBy(ten, 13, wholeWith(0))),
		tried(stillNine, "back by none", cases.Label, saidBy(nine, 13, wholeWith(0))),
		tried(stillNine, "the label stays as it was", "", saidBy(nine, 13, shortOf(12, 9))),
		tried(stillNine, "a since that is later than any", cases.Label, saidBy(nine, 13, shortOf(12, 12))),
		tried(stillNine, "a usual count below any", cases.Label, saidBy(nine, 13, shortOf(9, 9))),
		tried(stillNine, "a usual count above any", cases.Label, saidBy(nine, 13, shortOf(14, 9))),
	})
}
