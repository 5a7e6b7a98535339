package scope

import (
	"cmp"
	"slices"
	"testing"
)

// Release b1624841 ranks all returns alike, and drops only the repeats that its order puts side by side.
func TestAReturnAndItsEchoFillNoListOfTheFormerRelease(t *testing.T) {
	own, echo := Move{Tag: 7, From: first, Back: true}, Move{Tag: 7, From: first, Back: true, Unsure: true}.Secondhand()
	moves := []Move{own, echo}
	for range 4 {
		moves = slices.Concat(moves, moves)
		slices.SortStableFunc(moves, func(a, b Move) int {
			return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.From, b.From), cmp.Compare(a.Until, b.Until))
		})
		moves = slices.Compact(moves)
	}
	if len(moves) != 2 {
		t.Errorf("two moves have become %d", len(moves))
	}
}
