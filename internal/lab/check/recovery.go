package check

import (
	"fmt"
	"slices"
	"time"
)

// checkRecovery wants a complete answer on a node two epochs after the last fault.
func (g *Grader) checkRecovery(node int, sightings []Sighting) {
	h := g.history
	calm := h.recoveryTime()
	if h.Calm == 0 || calm.To > h.watchedUntil(node) || !h.fitToRecover(node, calm) {
		return
	}
	if g.holdsAnswer(node, sightings, calm.To) || g.mustRefuse() {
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

func (h *History) recoveryTime() span { return span{From: h.Calm, To: h.Calm + 2*h.Epoch} }

// beyondRecovery reports whether the survivors cannot tell that they are all of their side.
func (h *History) beyondRecovery() bool {
	return !h.hasLandmark(h.recoveryTime()) || h.forgotten(h.recoveryTime())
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
