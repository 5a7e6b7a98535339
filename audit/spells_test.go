//go:build linux

package audit

import (
	"cmp"
	"slices"
)

// joined makes one of spans that run into each other.
func joined(spans []span) (stretches []span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.from, b.from) }) {
		if last := len(stretches) - 1; last >= 0 && s.from <= stretches[last].to {
			stretches[last].to = max(stretches[last].to, s.to)
		} else {
			stretches = append(stretches, s)
		}
	}
	return stretches
}

// absence is all that kept a router from another, timed from a moment at the earliest.
type absence struct {
	node, from int
	since      float64
	cuts       []*cut
	pauses     []spell
}

// excludes reports whether an absence puts its router out of an epoch.
func (g *geography) excludes(a absence, epoch span) bool {
	timed := func(s spell) span { return span{max(s.began.to, a.since), s.ended.from} }
	var cuts, dark []span
	for _, p := range a.pauses {
		dark = append(dark, timed(p))
	}
	for _, c := range a.cuts {
		if c.blackout {
			dark = append(dark, timed(c.spell))
		} else {
			cuts = append(cuts, timed(c.spell))
		}
	}
	over := func(s span, length float64) bool { return s.to-s.from > length && s.overlap(epoch) > edgeBlur }
	if slices.ContainsFunc(append(joined(dark), cuts...), func(s span) bool { return over(s, shortAbsence) }) {
		return true
	}
	all := slices.Concat(dark, cuts)
	for _, stretch := range joined(all) {
		if !over(stretch, jointAbsence) {
			continue
		}
		changes := g.changesIn(stretch, all)
		for i, start := range changes {
			if over(span{start, min(g.firstWord(a, a.node, a.from, changes[i:]), g.firstWord(a, a.from, a.node, changes[i:]))}, jointAbsence) {
				return true
			}
		}
	}
	return false
}

// changesIn lists the moments of a stretch at which a cut or one of some spans begins or ends.
func (g *geography) changesIn(stretch span, spans []span) (moments []float64) {
	for _, c := range g.cuts {
		moments = append(moments, c.surely().from, c.surely().to)
	}
	for _, s := range spans {
		moments = append(moments, s.from, s.to)
	}
	slices.Sort(moments)
	return slices.DeleteFunc(slices.Compact(moments), func(at float64) bool { return !stretch.contains(instant(at)) })
}

// firstWord is the first of some moments from which word that one node has at their start can be at another, or else the last.
func (g *geography) firstWord(a absence, from, to int, moments []float64) float64 {
	told := map[int]bool{from: true}
	for i, at := range moments[:len(moments)-1] {
		during := span{at, moments[i+1]}
		awake := []int{from, to}
		for _, r := range g.runningAt(at) {
			awake = append(awake, r.node)
		}
		if slices.ContainsFunc(a.pauses, func(p spell) bool { return p.surely().contains(during) }) {
			awake = slices.DeleteFunc(awake, func(node int) bool { return node == a.node })
		}
		tellers := slices.DeleteFunc(slices.Clone(awake), func(node int) bool { return !told[node] })
		for _, node := range awake {
			told[node] = told[node] || slices.ContainsFunc(tellers, func(teller int) bool {
				return !slices.ContainsFunc(g.apart(teller, node, during), func(c *cut) bool { return c.surely().contains(during) })
			})
		}
		if told[to] {
			return at
		}
	}
	return moments[len(moments)-1]
}

// tooBrief reports whether the cuts between a router and a view give that view no leave to answer without it:
// the view was the smaller side of each, and none lasted over E/12 or was in force near the end.
func (g *geography) tooBrief(cuts []*cut, view viewpoint) bool {
	var lingering []span
	for _, c := range cuts {
		if g.holdsHalf(c, view.node) || c.possibly().touches(instant(view.end).widen(edgeBlur)) {
			return false
		}
		lingering = append(lingering, c.lingering())
	}
	return !slices.ContainsFunc(joined(lingering), func(s span) bool { return s.to-s.from-shortAbsence > slot })
}

// poorFor reports whether a node's line, unlike the mesh at large, was poor at an epoch's end, or for E/12 running that reach into it.
func (g *geography) poorFor(node int, end float64) bool {
	return slices.ContainsFunc(joined(g.lines[node].poor), func(spell span) bool {
		near := span{max(spell.from, end-1-slot), min(spell.to, end+edgeBlur)}
		return near.from < near.to && slices.ContainsFunc(g.whileMostAreSound(near), func(s span) bool {
			return s.touches(instant(end).widen(edgeBlur)) || s.to > end-1 && s.from < end && s.to-s.from >= slot
		})
	})
}

// whileMostAreSound lists the parts of a span in which no more than half of the lines were poor.
func (g *geography) whileMostAreSound(s span) []span {
	if known, has := g.mostlySound[s]; has {
		return known
	}
	moments := []float64{s.from, s.to}
	for _, line := range g.lines {
		for _, p := range line.poor {
			if p.touches(s) {
				moments = append(moments, max(p.from, s.from), min(p.to, s.to))
			}
		}
	}
	slices.Sort(moments)
	moments = slices.Compact(moments)
	var parts []span
	for i, to := range moments[1:] {
		if part := (span{moments[i], to}); !g.mostArePoor(part) {
			parts = append(parts, part)
		}
	}
	g.mostlySound[s] = joined(parts)
	return g.mostlySound[s]
}

// mostArePoor reports whether a poor line was like the mesh at large for all of a span.
func (g *geography) mostArePoor(s span) bool {
	running, poor := g.runningAt(s.to), 0
	for _, r := range running {
		if slices.ContainsFunc(g.lines[r.node].poor, func(p span) bool { return p.contains(s) }) {
			poor++
		}
	}
	return 2*poor > len(running)
}
