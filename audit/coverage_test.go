//go:build linux

package audit

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// candidate is a process that an answer may cover, with one of some records.
type candidate struct {
	run      *run
	records  []*heldRecord
	optional bool
}

// viewpoint names one side of the mesh in one epoch.
type viewpoint struct {
	end float64
	// node stands for all that share its side of every cut that bears on the epoch.
	node int
	// loose is the view from a poor line, which got no reply and covers only its own router.
	loose bool
}

// geography applies promise 1 and its blurs to a history.
type geography struct {
	*history
	cutsOf      map[int][]*cut
	peers       map[float64]map[int]int // by end: the node that stands for each that is not on the mainland
	candidates  map[viewpoint][]candidate
	halves      map[cutSide]bool
	mostlySound map[span][]span
}

type cutSide struct {
	cut  *cut
	side int
}

func newGeography(h *history) *geography {
	g := &geography{h, map[int][]*cut{}, map[float64]map[int]int{}, map[viewpoint][]candidate{}, map[cutSide]bool{}, map[span][]span{}}
	for _, c := range h.cuts {
		for node := range c.side {
			g.cutsOf[node] = append(g.cutsOf[node], c)
		}
	}
	return g
}

// apart lists the cuts between two nodes that may bear on a span.
func (g *geography) apart(a, b int, s span) (cuts []*cut) {
	for _, node := range []int{a, b} {
		for _, c := range g.cutsOf[node] {
			if c.lingering().touches(s) && c.divides(a, b) && !slices.Contains(cuts, c) {
				cuts = append(cuts, c)
			}
		}
	}
	return cuts
}

// surelyApart reports whether a cut keeps two nodes out of each other's answers for an epoch.
func (g *geography) surelyApart(a, b int, epoch span) bool {
	return g.excludes(absence{a, b, math.Inf(-1), g.apart(a, b, epoch.widen(jointAbsence)), nil}, epoch)
}

// keptOut reports whether a process was paused or cut off from a node for too long to be covered by its answer.
func (g *geography) keptOut(r *run, from int, epoch span) bool {
	return g.excludes(absence{r.node, from, r.began.to, g.apart(r.node, from, epoch.widen(jointAbsence)), r.pauses}, epoch)
}

// undisturbed reports whether a process ran, and was in reach of a node, for all of a span.
func (g *geography) undisturbed(r *run, from int, s span) bool {
	return r.surely().contains(s) && !r.pausedIn(s) && len(g.apart(r.node, from, s)) == 0 && !slices.ContainsFunc(g.stalls, s.touches)
}

func (g *geography) standIns(end float64) map[int]int {
	if g.peers[end] == nil {
		g.peers[end] = map[int]int{}
		first, window := map[string]int{}, span{end - 1 - edgeBlur, end + jointBlur}
		for _, node := range slices.Sorted(maps.Keys(g.cutsOf)) {
			var sides string
			for _, c := range g.apart(node, mainland, window) {
				sides += fmt.Sprintf("%p:%d ", c, c.side[node])
			}
			if _, known := first[sides]; !known {
				first[sides] = node
			}
			if sides != "" {
				g.peers[end][node] = first[sides]
			}
		}
	}
	return g.peers[end]
}

// sidesAt lists a node of each side.
func (g *geography) sidesAt(end float64) []int {
	return append([]int{mainland}, slices.Compact(slices.Sorted(maps.Values(g.standIns(end))))...)
}

// viewOf is a node's own side.
func (g *geography) viewOf(node int, end float64) viewpoint {
	if standIn, listed := g.standIns(end)[node]; listed {
		return viewpoint{end: end, node: standIn}
	}
	return viewpoint{end: end, node: mainland}
}

// views lists the sides whose answer a process may serve at a moment, those with the fewest blurs first.
func (g *geography) views(r *run, end, at float64) []viewpoint {
	own := g.viewOf(r.node, end)
	var views []viewpoint
	for _, node := range g.sidesAt(end) {
		if node != own.node && g.mayAdopt(r, node, epochEnding(end), at) {
			views = append(views, viewpoint{end: end, node: node})
		}
	}
	if views = append(views, own); own.node == mainland {
		slices.Reverse(views)
	}
	if g.poorFor(r.node, end) && !g.replied(r.node, epochEnding(end).widen(-edgeBlur)) {
		views = append(views, viewpoint{end, r.node, true})
	}
	return views
}

// mayAdopt lets a process serve another side's answer if it was never parted from it, having started
// after the heal, or if it was parted only briefly and that side is the larger.
func (g *geography) mayAdopt(r *run, other int, epoch span, at float64) bool {
	felt := absence{node: r.node, from: other, since: r.began.to}
	for _, c := range g.apart(r.node, other, span{epoch.from - edgeBlur, epoch.to + jointBlur}) {
		if c.ended.to < r.began.to {
			continue
		}
		if c.surely().contains(span{r.began.from, at}) && r.began.from > epoch.from || !g.holdsHalf(c, other) {
			return false
		}
		felt.cuts = append(felt.cuts, c)
	}
	return !g.excludes(felt, epoch)
}

func (g *geography) holdsHalf(c *cut, node int) bool {
	key, with, all := cutSide{c, c.side[node]}, 0, 0
	if holds, counted := g.halves[key]; counted {
		return holds
	}
	for _, r := range g.runs {
		if r.possibly().contains(instant(c.began.from)) {
			if all++; !c.divides(r.node, node) {
				with++
			}
		}
	}
	g.halves[key] = 2*with >= all
	return g.halves[key]
}

// candidatesOf says whom a side's answer must and may cover.
func (g *geography) candidatesOf(view viewpoint) []candidate {
	list, done := g.candidates[view]
	if done {
		return list
	}
	epoch := epochEnding(view.end)
	for _, r := range g.runs {
		if !r.possibly().contains(epoch.widen(-edgeBlur)) || view.loose && r.node != view.node || g.keptOut(r, view.node, epoch) {
			continue
		}
		from := view.node
		if g.tooBrief(g.apart(r.node, from, epoch.widen(edgeBlur)), view) {
			from = r.node
		}
		sure := g.undisturbed(r, from, epoch.widen(edgeBlur)) && !g.failsJointly(r, view) && !g.poorFor(r.node, view.end) && !g.unsureOfQuestions(r.node, view.end)
		list = append(list, candidate{r, r.recordsIn(instant(view.end).widen(edgeBlur)), !sure})
	}
	g.allowScattering(view, list)
	g.candidates[view] = list
	return list
}

// failure is the latest moment at which a process may have been lost to a side, if that is soon after the end.
func (g *geography) failure(r *run, view viewpoint) (at float64, fails bool) {
	soon, at := span{view.end, view.end + jointBlur}, never.to
	note := func(began span) {
		if began.touches(soon) {
			at = min(at, began.to)
		}
	}
	note(r.ended)
	for _, p := range r.pauses {
		note(p.began)
	}
	for _, c := range g.apart(r.node, view.node, soon) {
		note(c.began)
	}
	return at, at < never.to
}

// failsJointly reports whether a process fails just after an end, as does every peer that it had reached.
func (g *geography) failsJointly(r *run, view viewpoint) bool {
	at, fails := g.failure(r, view)
	if !fails {
		return false
	}
	reached := g.reached(r.node, span{view.end, at})
	return !slices.ContainsFunc(g.runs, func(peer *run) bool {
		return slices.Contains(reached, peer.node) && g.undisturbed(peer, view.node, span{view.end, view.end + jointBlur})
	})
}

// allowScattering lets a small minority of a large mesh fall into several sides, unless it holds a whole region.
func (g *geography) allowScattering(view viewpoint, side []candidate) {
	everyone := g.runningAt(view.end)
	if view.node == mainland || len(everyone) <= 500 || 20*len(side) >= len(everyone) {
		return
	}
	region := func(r *run) any { return r.recordsIn(instant(view.end))[0].record["region"] }
	elsewhere := map[any]bool{nil: true}
	for _, r := range everyone {
		if len(g.apart(r.node, view.node, epochEnding(view.end))) > 0 {
			elsewhere[region(r)] = true
		}
	}
	if slices.ContainsFunc(side, func(c candidate) bool { return elsewhere[c.records[0].record["region"]] }) {
		for i := range side {
			side[i].optional = true
		}
	}
}

// knows reports whether a node had been in reach of a revision for two epochs by a moment.
func (g *geography) knows(node int, rev revision, by float64) bool {
	for from := rev.submitted.to; from+2 <= by; from += 0.25 {
		s := span{from, from + 2}
		if len(g.apart(node, rev.node, s)) == 0 && !slices.ContainsFunc(g.lines[node].poor, s.touches) {
			return true
		}
	}
	return false
}

// unsureOfQuestions reports whether a revision that applies to an epoch was still on its way to a node.
func (g *geography) unsureOfQuestions(node int, end float64) bool {
	return slices.ContainsFunc(g.revisions[1:], func(rev revision) bool {
		since := span{rev.submitted.from, end}
		shielded := slices.ContainsFunc(g.apart(node, rev.node, since), func(c *cut) bool { return c.surely().contains(since) })
		return g.epochID(end) >= rev.fromEpoch && !shielded && !g.knows(node, rev, end)
	})
}
