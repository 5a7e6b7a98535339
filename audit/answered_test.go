//go:build linux

package audit

import (
	"maps"
	"math"
	"slices"
)

// attendance counts pairs of an epoch and a process that was untroubled through it and one length more.
type attendance struct{ up, answered, calm, calmAnswered int }

// untroubled reports whether a process ran on a line of its own that was in order, with no cut beginning or ending for it.
func (g *geography) untroubled(r *run, s span) bool {
	l := g.lines[r.node]
	return !l.odd && g.undisturbed(r, r.node, s) && !slices.ContainsFunc(slices.Concat(l.poor, l.moves), s.touches) &&
		!slices.ContainsFunc(g.apart(r.node, mainland, s), func(c *cut) bool { return len(c.side) == 1 || !c.surely().contains(s) })
}

// calm reports whether an epoch and its pass met under 2% loss, and nothing began or ended for more than 1% of the
// routers. What a line does to its own router all day is no event: no router may withhold the others' answer.
func (g *geography) calm(end float64, uneven bool) bool {
	window, hit := span{end - 1 - edgeBlur, end + 0.5}, map[int]int{}
	for _, r := range g.runs {
		events := append([]span{r.began, r.ended}, g.lines[r.node].moves...)
		for _, p := range r.pauses {
			events = append(events, p.began, p.ended)
		}
		if slices.ContainsFunc(events, window.touches) {
			hit[r.node]++
		}
	}
	for _, c := range g.cuts {
		if (c.began.touches(window) || window.touches(span{c.ended.from, c.lingering().to})) && (!uneven || len(c.side) > 1) {
			maps.Copy(hit, c.side)
		}
	}
	return 100*len(hit) <= len(g.runningAt(end)) && !slices.ContainsFunc(g.stalls, window.touches) &&
		!slices.ContainsFunc(g.heavyLoss, func(l spell) bool { return l.possibly().touches(window) })
}

// mayRefuse covers a side that the routers on it need not be able to find: a few in a mesh of over 500.
func (g *geography) mayRefuse(r *run, end float64) bool {
	view := g.viewOf(r.node, end)
	return view.node != mainland && !slices.ContainsFunc(g.candidatesOf(view), func(c candidate) bool { return !c.optional })
}

// makesMinority reports whether a cut takes routers from a node's side and, with the cuts already in force, leaves it under half.
// A side that was under half already must go on if it loses only a few.
func (g *geography) makesMinority(c *cut, node int) bool {
	running, kept, lost := g.runningAt(c.began.from), 0, 0
	earlier := slices.DeleteFunc(slices.Clone(g.cuts), func(o *cut) bool { return o == c || !o.surely().contains(c.began) })
	for _, r := range running {
		switch {
		case slices.ContainsFunc(earlier, func(o *cut) bool { return o.divides(node, r.node) }):
		case c.divides(node, r.node):
			lost++
		default:
			kept++
		}
	}
	settled, few := 2*(kept+lost) < len(running), 4*lost < kept+lost || 100*lost <= len(running)
	return lost > 0 && 2*kept < len(running) && (!settled || !few)
}

// regrouping reports whether a process is in a minority that has not answered yet, and whose fourth id is still to come.
func (v *verdict) regrouping(r *run, end float64) bool {
	return slices.ContainsFunc(v.cuts, func(c *cut) bool {
		fourth := math.Floor(2*c.began.to)/2 + 2
		since := func(s *served) bool { return s.end > c.began.to+edgeBlur && s.end < end }
		return c.surely().contains(instant(end)) && end < fourth && v.makesMinority(c, r.node) && !slices.ContainsFunc(v.rightOf[r], since)
	})
}

// attend keeps refusals honest. It notes each complete answer that is missing for a calm epoch.
func (v *verdict) attend(end float64, uneven bool) (a attendance) {
	calm, id := v.calm(end, uneven), v.epochID(end)
	for _, r := range v.runs {
		if r.legacy || !v.untroubled(r, span{end - 1, end + 1}) {
			continue
		}
		answered, reason := 0, "a number was refused"
		for _, s := range v.heard[r] {
			if s.complete && s.Epoch.ID == id {
				answered = 1
			} else if s.Reason != "" && s.touches(span{end + 0.5, end + 1}) {
				reason = s.Reason
			}
		}
		a.up, a.answered = a.up+1, a.answered+answered
		if !calm || v.mayRefuse(r, end) || v.regrouping(r, end) {
			continue
		}
		if a.calm, a.calmAnswered = a.calm+1, a.calmAnswered+answered; answered == 0 {
			v.find("answered", r, end, "no complete answer for the calm epoch ending at %v: %s", end, reason)
		}
	}
	return a
}
