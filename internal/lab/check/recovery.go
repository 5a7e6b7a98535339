package check

import (
	"fmt"
	"slices"
)

// checkRecovery wants a new, complete answer on a node in the second epoch after the last fault, unless its own line is in trouble.
func (g *Grader) checkRecovery(node int, sightings []Sighting) {
	h := g.history
	l, calm := &h.nodes[node], span{From: h.Calm, To: h.Calm + 2*h.Epoch}
	due := span{From: calm.From + h.Epoch, To: calm.To + h.Slack}
	if h.Calm == 0 || calm.To > h.watchedUntil(node) || !l.upThrough(calm) || anyTouches(l.trouble().hampered, due) {
		return
	}
	if slices.ContainsFunc(sightings, func(s Sighting) bool {
		return touches(instant(s.First), due) && g.notesOn(s.Answer).completeness >= complete
	}) {
		return
	}
	if h.LineFails(node, widen(calm, h.Epoch)) || h.poorAt(node, due.From) || h.poorAt(node, due.To) {
		return
	}
	if h.allPeersFail(node, span{From: calm.From - h.shortAbsence(), To: calm.To}) {
		g.report.Stranded++
		return
	}
	if g.report.Unrecovered++; g.report.Unrecovered == 1 {
		id := h.epochEndingAt(calm.To - h.Epoch/2)
		g.report.Findings = append(g.report.Findings, Finding{
			Kind: KindUnrecovered, Epoch: id, End: h.lengths(h.window(id).To), Node: node,
			Detail: fmt.Sprintf("no new, complete answer from %.4g to %.4g, two epochs after the last fault, on %s", h.lengths(due.From), h.lengths(calm.To), h.describe(node, h.window(id))),
		})
	}
	g.report.Findings[0].Nodes = g.report.Unrecovered
}

// allPeersFail reports whether a node has running peers, and the line of each is down at some moment of a time.
// To the node that is the same as its own line failing, or as loss on every line, in which it must refuse.
func (h *History) allPeersFail(node int, during span) (all bool) {
	for peer := range h.nodes {
		if peer == node || !h.nodes[peer].upThrough(instant(during.To)) {
			continue
		}
		if all = h.LineFails(peer, during); !all {
			return false
		}
	}
	return all
}
