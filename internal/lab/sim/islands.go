package sim

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// noteIslands records a cut for as long as blocked pairs leave no path between running
// nodes that are on one side of every other cut. That happens where only two or three can be dialed.
func (w *world) noteIslands(now time.Duration) {
	w.islands = withSides(w.islands, now, w.findIslands(now))
}

// withSides ends the last of a series of cuts if the sides have changed, and begins the next if there are any.
func withSides(cuts []scenario.Cut, now time.Duration, sides []int32) []scenario.Cut {
	if last := len(cuts) - 1; last >= 0 && cuts[last].To == scenario.Forever {
		if slices.Equal(cuts[last].Side, sides) {
			return cuts
		}
		cuts[last].To = now
	}
	if sides != nil {
		cuts = append(cuts, scenario.Cut{Span: scenario.Span{From: now, To: scenario.Forever}, Side: sides})
	}
	return cuts
}

// With up to fewForIslands running nodes that can be dialed, islands are searched for even if no cut divides them. Pairs that are blocked by chance do not split more.
const fewForIslands = 16

func (w *world) moreDialable(than int) bool {
	for node, running := range w.up {
		if running && w.links.Dialable(&w.hosts[node].gate) {
			if than--; than < 0 {
				return true
			}
		}
	}
	return false
}

// canDial reports whether NAT leaves two routers a way to each other: one can be dialed, or both have a hole open.
func (w *world) canDial(a, b int, now time.Duration) bool {
	here, there := &w.hosts[a].gate, &w.hosts[b].gate
	return w.shareLAN(a, b) || w.links.Dialable(here) || w.links.Dialable(there) || w.links.LetsIn(here, now, b) && w.links.LetsIn(there, now, a)
}

func (w *world) blocksPairsAt(now time.Duration) bool {
	return slices.ContainsFunc(w.plan.Conditions, func(c scenario.Condition) bool {
		return c.Kind == scenario.DoBlockPairs && c.From <= now && now < c.To
	})
}

// islandsLastUntil is when an uplink next drops or returns amid blocked pairs. No step marks that.
func (w *world) islandsLastUntil(now time.Duration) time.Duration {
	until := scenario.Forever
	if !w.blocksPairsAt(now) {
		return until
	}
	for _, drop := range w.plan.Drops {
		if now < drop.From {
			until = min(until, drop.From)
		} else if now < drop.To {
			until = min(until, drop.To)
		}
	}
	return until
}

// findIslands numbers the islands of each side from 0, or returns nil if no side has two. The routers behind a dropped uplink are a side.
func (w *world) findIslands(now time.Duration) []int32 {
	if !w.blocksPairsAt(now) {
		return nil
	}
	cuts := w.separationsAt(now)
	for _, drop := range w.plan.Drops {
		if drop.From <= now && now < drop.To {
			cuts = append(cuts, drop.Cut())
		}
	}
	shapesPaths := func(c scenario.Condition) bool { return c.Against != nil }
	if len(cuts) == 0 && w.moreDialable(fewForIslands) && !slices.ContainsFunc(w.plan.Conditions, shapesPaths) {
		return nil
	}
	var left, last []int
	unknown := make([]bool, len(w.hosts))
	for node, up := range w.up {
		if unknown[node] = up && w.unknownToAll(&w.hosts[node], cuts); unknown[node] {
			last = append(last, node)
		} else if up {
			left = append(left, node)
		}
	}
	// An unknown joiner belongs to an island that it could reach, but no path between others leads through it.
	left = append(left, last...)
	linked := func(a, b int) bool {
		return (!unknown[a] || unknown[b]) && !w.links.Blocks(a, b) && !w.links.Blocks(b, a) && w.canDial(a, b, now)
	}
	numbers := make([]int32, len(w.hosts))
	for len(left) > 0 {
		side := takeConnected(&left, undividedBy(cuts))
		for number := int32(0); len(side) > 0; number++ {
			for _, node := range takeConnected(&side, linked) {
				numbers[node] = number
			}
		}
	}
	if slices.Max(numbers) == 0 {
		return nil
	}
	return numbers
}

func (w *world) separationsAt(now time.Duration) []scenario.Cut {
	return slices.DeleteFunc(w.plan.Separations(), func(c scenario.Cut) bool { return now < c.From || now >= c.To })
}

func undividedBy(cuts []scenario.Cut) func(a, b int) bool {
	return func(a, b int) bool {
		return !slices.ContainsFunc(cuts, func(c scenario.Cut) bool { return c.SideOf(a) != c.SideOf(b) })
	}
}

// unknownToAll reports whether a router is a joiner in its first run, which nobody has as a seed and which cuts
// have kept from all of its own seeds since it started. Nobody can then have its address, whatever the protocol does.
func (w *world) unknownToAll(h *Host, cuts []scenario.Cut) bool {
	node := int(h.index)
	if node < w.plan.File.Nodes || h.heardAt < scenario.Forever {
		return false
	}
	for _, seed := range w.nodesAt(h.seeds) {
		if !slices.ContainsFunc(cuts, func(c scenario.Cut) bool { return c.From <= h.startedAt && c.Blocks(node, seed) }) {
			return false
		}
	}
	for other := range w.hosts {
		if slices.Contains(w.hosts[other].seeds, h.address()) {
			return false
		}
	}
	return !slices.ContainsFunc(w.plan.Steps, func(s scenario.Step) bool {
		return s.Do == scenario.Start && s.Node == node && s.At < h.startedAt
	})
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
