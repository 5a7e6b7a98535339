//go:build linux

package audit

import (
	"fmt"
	"slices"
)

func mustBeLabeled(missing, of int) bool { return missing >= 3 && 50*missing >= of }

// established lists the processes, running at a moment, of the routers that the mesh must have counted by then.
func (h *history) established(at float64) []*run {
	return slices.DeleteFunc(h.runningAt(at), func(r *run) bool {
		return !slices.ContainsFunc(h.runs, func(p *run) bool { return p.node == r.node && p.began.to <= min(at, p.ended.to)-2 })
	})
}

func (r reading) covers(node int) bool {
	for covered := range r {
		if covered.node == node {
			return true
		}
	}
	return false
}

// hides reports whether a cut is what keeps a node from a view. Once an answer covers routers of the
// node's side, it is not for one that was down throughout the epoch: that is a crash like any other.
func (h *history) hides(c *cut, node, view int, epoch span, covered reading) bool {
	for r := range covered {
		if !c.divides(r.node, node) && h.uptime(node, epoch) == 0 {
			return false
		}
	}
	return c.divides(node, view)
}

// whyPartition says why an answer that covers these nodes must be labeled. It is empty if it need not be.
func (h *history) whyPartition(epoch span, view int, covered reading, at float64) string {
	for _, c := range h.cuts {
		before, missing := h.established(c.began.from), 0
		for _, r := range before {
			if h.hides(c, r.node, view, epoch, covered) && !covered.covers(r.node) {
				missing++
			}
		}
		if c.surely().touches(epoch) && (2*missing > len(before) || mustBeLabeled(missing, len(before))) {
			return fmt.Sprintf("it lacks %d of %d nodes, cut off at %.3f", missing, len(before), c.began.from)
		}
	}
	losses := h.losses(epoch, view, covered, at)
	for _, first := range losses {
		if slices.ContainsFunc(h.accepted, span{first.when.from, at}.touches) {
			continue
		}
		missing := nodesOf(losses, func(l loss) bool { return span{first.when.from, first.when.from + 1}.contains(l.when) })
		if before := len(h.established(first.when.from)); mustBeLabeled(len(missing), before) {
			return fmt.Sprintf("it lacks %v of %d nodes, lost within an epoch of %.3f", missing, before, first.when.from)
		}
	}
	missing := nodesOf(losses, func(l loss) bool { return l.cutOff && h.uptime(l.node, epoch) >= 1 })
	if all := len(h.runningAt(epoch.to)); 2*len(missing) > all || mustBeLabeled(len(missing), all) {
		return fmt.Sprintf("it lacks %v of %d nodes, which run behind several cuts", missing, all)
	}
	return ""
}

// loss is an established router that a side has lost.
type loss struct {
	node   int
	when   span
	cutOff bool
}

// losses lists what an answer lacks because of a cut in its epoch, or a crash or a pause that still lasts.
func (h *history) losses(epoch span, view int, covered reading, at float64) (losses []loss) {
	for _, r := range h.runs {
		lose := func(when span, cutOff bool) {
			if when.to < epoch.to && !covered.covers(r.node) && slices.Contains(h.established(when.from), r) {
				losses = append(losses, loss{r.node, when, cutOff})
			}
		}
		if r.crashed && h.downtime(r).to > at {
			lose(r.ended, false)
		}
		for _, p := range r.pauses {
			if p.ended.from > at {
				lose(p.began, false)
			}
		}
		for _, c := range h.cuts {
			if h.hides(c, r.node, view, epoch, covered) && c.surely().touches(epoch) {
				lose(c.began, true)
			}
		}
	}
	return losses
}

func nodesOf(losses []loss, keep func(loss) bool) (nodes []int) {
	for _, l := range losses {
		if keep(l) && !slices.Contains(nodes, l.node) {
			nodes = append(nodes, l.node)
		}
	}
	return nodes
}

// downtime runs from a process's end until its node starts again or is declared gone.
func (h *history) downtime(r *run) span {
	down := span{r.ended.from, never.to}
	for _, next := range h.runs {
		if next.node == r.node && next.began.from > r.began.from {
			down.to = min(down.to, next.began.to)
		}
	}
	for _, accepted := range h.accepted {
		if accepted.from > down.from {
			down.to = min(down.to, accepted.to)
		}
	}
	return down
}

// mustBeWhole reports whether the two epochs before a request held no cut, and no loss of 1% of the nodes in one epoch.
func (h *history) mustBeWhole(asked span) bool {
	recent := span{asked.from - 2, asked.to}
	if slices.ContainsFunc(h.cuts, func(c *cut) bool { return c.lingering().touches(recent) }) {
		return false
	}
	var absences []span
	for _, r := range h.runs {
		absences = append(absences, h.downtime(r))
		for _, p := range r.pauses {
			absences = append(absences, p.possibly())
		}
	}
	absences = slices.DeleteFunc(absences, func(s span) bool { return !s.touches(recent) })
	for _, first := range absences {
		lost := 0
		for _, s := range absences {
			if first.from <= s.from && s.from <= first.from+1 {
				lost++
			}
		}
		if 100*lost >= len(h.established(first.from)) {
			return false
		}
	}
	return !slices.ContainsFunc(h.stalls, recent.touches)
}

// missesFew reports whether a node is in a majority that has too few absent to be labeled. Any
// router that has ever run counts as absent unless it was in reach for the two epochs before a request.
func (h *history) missesFew(view int, asked span) bool {
	present := 0
	for _, r := range h.runs {
		if h.undisturbed(r, view, span{asked.from - 2, asked.to}) {
			present++
		}
	}
	all := len(h.nodes(asked.to))
	return 2*present > all && !mustBeLabeled(all-present, all)
}
