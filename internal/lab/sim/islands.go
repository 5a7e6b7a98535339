package sim

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// noteIslands records a cut for as long as blocked pairs leave no path between running
// nodes that are on one side of every other cut. That happens on sides of two or three.
func (w *world) noteIslands(now time.Duration) {
	sides := w.findIslands(now)
	if last := len(w.islands) - 1; last >= 0 && w.islands[last].To == scenario.Forever {
		if slices.Equal(w.islands[last].Side, sides) {
			return
		}
		w.islands[last].To = now
	}
	if sides != nil {
		w.islands = append(w.islands, scenario.Cut{Span: scenario.Span{From: now, To: scenario.Forever}, Side: sides})
	}
}

// findIslands numbers the islands of each side from 0, or returns nil if no side has two.
func (w *world) findIslands(now time.Duration) []int32 {
	inForce := func(s scenario.Span) bool { return s.From <= now && now < s.To }
	if !slices.ContainsFunc(w.plan.Conditions, func(c scenario.Condition) bool { return c.Kind == scenario.DoBlockPairs && inForce(c.Span) }) {
		return nil
	}
	cuts := slices.DeleteFunc(w.plan.Separations(), func(c scenario.Cut) bool { return !inForce(c.Span) })
	if len(cuts) == 0 {
		return nil
	}
	var left []int
	for node, up := range w.up {
		if up {
			left = append(left, node)
		}
	}
	numbers := make([]int32, len(w.hosts))
	for len(left) > 0 {
		side := takeConnected(&left, func(a, b int) bool {
			return !slices.ContainsFunc(cuts, func(c scenario.Cut) bool { return c.SideOf(a) != c.SideOf(b) })
		})
		for number := int32(0); len(side) > 0; number++ {
			for _, node := range takeConnected(&side, func(a, b int) bool { return !w.links.Blocks(a, b) && !w.links.Blocks(b, a) }) {
				numbers[node] = number
			}
		}
	}
	if slices.Max(numbers) == 0 {
		return nil
	}
	return numbers
}

// takeConnected removes the first node and all that a path of joined pairs leads to, and returns them.
func takeConnected(nodes *[]int, joined func(a, b int) bool) []int {
	found, rest := []int{(*nodes)[0]}, (*nodes)[1:]
	for i := 0; i < len(found); i++ {
		rest = slices.DeleteFunc(rest, func(other int) bool {
			if !joined(found[i], other) {
				return false
			}
			found = append(found, other)
			return true
		})
	}
	*nodes = rest
	return found
}
