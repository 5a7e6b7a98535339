package check

import (
	"fmt"
	"slices"
	"time"
)

// checkRecovery wants a complete answer on a node two epochs after the last fault.
func (g *Grader) checkRecovery(node int, sightings []Sighting) {
	h := g.history
	calm := span{From: h.Calm, To: h.Calm + 2*h.Epoch}
	if h.Calm == 0 || calm.To > h.watchedUntil(node) || !h.fitToRecover(node, calm) {
		return
	}
	if g.holdsAnswer(node, sightings, calm.To) || h.stranded(node, calm) {
		return
	}
	if g.report.Unrecovered++; g.report.Unrecovered == 1 {
		id := h.epochEndingAt(calm.To - h.Epoch/2)
		g.report.Findings = append(g.report.Findings, Finding{
			Kind: KindUnrecovered, Epoch: id, End: h.lengths(h.window(id).To), Node: node,
			Detail: fmt.Sprintf("no complete answer at %.4g, two epochs after the last fault", h.lengths(calm.To)),
		})
	}
	g.report.Findings[0].Nodes = g.report.Unrecovered
}

func (h *History) fitToRecover(node int, calm span) bool {
	l := &h.nodes[node]
	return l.upThrough(calm) && !anyTouches(l.hampered(), span{From: calm.From + h.Epoch, To: calm.To})
}

// holdsAnswer reports whether the node being observed has a complete, unexpired answer at a moment.
// Where wrong clocks rule mesh time an id dates nothing, so the answer must have appeared within an epoch.
func (g *Grader) holdsAnswer(node int, sightings []Sighting, at time.Duration) bool {
	h := g.history
	if slices.ContainsFunc(g.advances, func(a advance) bool { return a.at <= at+h.Slack && a.end+h.Epoch >= at }) {
		return true
	}
	return h.offClock(node, at) && slices.ContainsFunc(sightings, func(s Sighting) bool {
		return s.First >= at-h.Epoch && s.First <= at+h.Slack && g.notesOn(s.Answer).completeness >= complete
	})
}

// stranded reports whether changes of address may have left a node no way to reach, or be reached
// by, any other. It cannot tell then whether it is all of its side, and must refuse.
func (h *History) stranded(node int, calm span) bool {
	if len(h.moves[node]) == 0 {
		return false
	}
	unheard := false
	for other := range h.nodes {
		if other == node {
			continue
		}
		knows := h.couldLearnAddress(other, node, calm.From)
		if h.fitToRecover(other, calm) && (knows || len(h.moves[other]) == 0 || h.couldLearnAddress(node, other, calm.From)) {
			return false
		}
		unheard = unheard || !knows
	}
	return unheard
}

// couldLearnAddress reports whether, between a mover's last move and a moment, it spent an epoch
// together with the learner and with a router still at its first address, which may be the learner.
func (h *History) couldLearnAddress(learner, mover int, by time.Duration) bool {
	moves := h.moves[mover]
	for from := moves[len(moves)-1]; from+h.Epoch <= by; from += h.Epoch / 2 {
		during := span{From: from, To: from + h.Epoch}
		if !h.together(mover, learner, during) {
			continue
		}
		for anchor := range h.nodes {
			if m := h.moves[anchor]; (len(m) == 0 || m[0] > during.To) && h.together(mover, anchor, during) {
				return true
			}
		}
	}
	return false
}

// together reports whether two nodes ran undisturbed, and on one side, for all of a time.
func (h *History) together(a, b int, during span) bool {
	sound := func(l *life) bool { return l.upThrough(during) && !anyTouches(l.hampered(), during) }
	return sound(&h.nodes[a]) && sound(&h.nodes[b]) &&
		!slices.ContainsFunc(h.cutsAround(during), func(c cut) bool { return c.SideOf(a) != c.SideOf(b) })
}
