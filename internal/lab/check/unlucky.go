package check

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// A router was unlucky if UnluckyAsks running went unanswered, on paths that lose over unluckyLoss to at least unluckyPeers.
const (
	UnluckyAsks  = 24
	unluckyLoss  = 0.3
	unluckyPeers = 3
)

// Ask is a packet that demands a reply, sent to a router that was up and that the sender could dial.
type Ask struct {
	At   time.Duration
	Peer int
}

// NoteUnanswered notes asks that a node made one after another, none of which has been answered so far. It keeps the slice.
// It may be called for different nodes of the plan at once.
func (h *History) NoteUnanswered(node int, asks []Ask) {
	m := h.mishaps(node)
	m.unanswered = append(m.unanswered, asks)
}

// NoteAnswered notes a reply to what a node sent at a moment. One that comes late breaks the asks around it in two.
// It may be called for different nodes of the plan at once.
func (h *History) NoteAnswered(node int, sent time.Duration) {
	m := h.nodes[node].mishaps
	if m == nil {
		return
	}
	for i, asks := range m.unanswered {
		if len(asks) > 0 && asks[0].At <= sent && sent <= asks[len(asks)-1].At {
			later := slices.DeleteFunc(slices.Clone(asks), func(a Ask) bool { return a.At <= sent })
			m.unanswered[i] = slices.DeleteFunc(asks, func(a Ask) bool { return a.At >= sent })
			m.unanswered = append(m.unanswered, later)
		}
	}
}

// findUnlucky lists the routers that were unlucky in the epoch.
func (e *epoch) findUnlucky() (unlucky []int) {
	for node := range e.nodes {
		if slices.ContainsFunc(e.nodes[node].trouble().unanswered, func(asks []Ask) bool { return e.badLuck(node, asks) }) {
			unlucky = append(unlucky, node)
		}
	}
	return unlucky
}

func (e *epoch) wasUnlucky(node int) bool {
	_, found := slices.BinarySearch(e.unlucky, node)
	return found
}

// badLuck reports whether enough of a node's unanswered asks lie in the epoch, and were lost by chance.
func (e *epoch) badLuck(node int, asks []Ask) bool {
	if len(asks) < UnluckyAsks || !touches(span{From: asks[0].At, To: asks[len(asks)-1].At}, e.span) {
		return false
	}
	var lost []Ask
	peers := map[int]bool{}
	for _, a := range asks {
		if touches(instant(a.At), e.span) && e.pathLoss(node, a.Peer, a.At) > unluckyLoss+rounding && !e.LineFails(a.Peer, instant(a.At)) {
			lost, peers[a.Peer] = append(lost, a), true
		}
	}
	if len(lost) < UnluckyAsks {
		return false
	}
	during := span{From: lost[0].At, To: lost[len(lost)-1].At}
	return length(during) >= e.slot() && (len(peers) >= unluckyPeers || e.askedAll(node, peers, during))
}

// pathLoss is the share of packets that are lost on the way from one node to another.
func (h *History) pathLoss(from, to int, at time.Duration) float64 {
	between := h.plan.File.Network.Loss
	for _, c := range h.plan.Conditions {
		if c.Kind == scenario.DoSetLoss && touches(c.Span, instant(at)) && (c.Covers(from) || c.Covers(to)) {
			between = c.Share
		}
	}
	return 1 - h.passes(from, at)*(1-between)*h.passes(to, at)
}

// passes is the share of packets that get through a node's line and its machine's queue.
func (h *History) passes(node int, at time.Duration) float64 {
	if len(h.Queues) == 0 { // lineAt would also draw how long the line holds them
		return 1 - h.plan.Line(node).Loss
	}
	line, _ := h.lineAt(node, at, nil)
	return line.passes
}

// askedAll reports whether a node could dial no router, for all of a time, but those that it asked.
func (e *epoch) askedAll(node int, asked map[int]bool, during span) bool {
	for peer := range e.nodes {
		parts := func(c cut) bool { return c.certain && touches(c.Span, during) && c.SideOf(peer) != c.SideOf(node) }
		if peer == node || asked[peer] || !e.nodes[peer].upThrough(during) || slices.ContainsFunc(e.cuts, parts) {
			continue
		}
		if e.plan.Line(peer).NAT == scenario.Open && !e.dialsOutOnly(peer, during) && !e.LineFails(peer, during) {
			return false
		}
	}
	return true
}

// excusingBadLuck is a view in which the unlucky are blurred. It is tried after the view itself, so that the report can say how often it was needed.
func (v *view) excusingBadLuck() *view {
	if v.lenient == nil {
		v.lenient = &view{epoch: v.epoch, side: v.side, island: v.island, reach: v.reach, scattered: v.scattered, excusesBadLuck: true}
	}
	return v.lenient
}
