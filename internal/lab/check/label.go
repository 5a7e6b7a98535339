package check

import (
	"fmt"
	"slices"
	"time"
)

// A majority that misses this many nodes must say partition, for this long.
// Below ordinaryChurn in every epoch a mesh must say whole.
const (
	labeledShare  = 0.02
	labeledNodes  = 3
	labeledFor    = 24 * time.Hour
	ordinaryChurn = 0.01
)

// loss says that at least lost of a mesh's members went missing at a moment.
type loss struct {
	at            time.Duration
	lost, members int
}

func mustLabel(lost, members int) bool {
	return lost >= labeledNodes && float64(lost) >= labeledShare*float64(members)
}

// shortfall is what one side must know to be missing from an epoch.
type shortfall struct {
	// certain holds losses that no answer of the side covers.
	certain []loss
	// blurred holds short cuts. Their lost counts the nodes that a whole answer covers at least.
	blurred []loss
}

// findShortfall takes coversAll to mean that the answer's count leaves out none of the nodes that a blur leaves open.
func (e *epoch) findShortfall(view *side, a *attendance, coversAll bool) *shortfall {
	var s shortfall
	presenceOf := e.seenFrom(view)
	inAnswer := func(node int) bool { return coversAll && presenceOf(node) != out }
	stillAway := func(x absence) bool {
		return x.outage && x.From < e.To-e.shortAbsence() && x.To > e.To && x.From > e.To-labeledFor
	}
	members := func(during span) int {
		return a.runningBefore(during.From) + a.joinedIn(during) + e.countBack(during.From, view, inAnswer)
	}
	// The first test is cheap, and follows from the second.
	enough := func(lost int, during span) bool {
		return mustLabel(lost, a.runningBefore(during.From)) && mustLabel(lost, members(during))
	}
	if lost, during := a.findLoss(e.Epoch/2, stillAway, enough); lost > 0 && e.remembers(view, during.From) {
		s.certain = append(s.certain, loss{during.From, lost, members(during)})
	}
	for _, c := range e.sides.cuts {
		if !c.certain || !e.remembers(view, c.From) {
			continue
		}
		far, sure := e.countAcross(c, view)
		if size := members(span{From: c.From, To: c.From}); covered(e.span, []span{c.Span}) > e.shortAbsence() {
			s.certain = append(s.certain, loss{c.From, far, size})
		} else {
			s.blurred = append(s.blurred, loss{c.From, sure, size})
		}
	}
	return &s
}

// countBack counts the members that were down at a moment and are running on a side at the epoch's end, less those
// that came back across a cut which lasted into the epoch and are not known to be in the answer.
// They belong to the mesh that a loss at that moment is measured against; joiners do not.
func (e *epoch) countBack(at time.Duration, view *side, inAnswer func(node int) bool) (back int) {
	for node := range e.nodes {
		l := &e.nodes[node]
		switch {
		case len(l.runs) < 2 || l.runs[0].From >= at || l.runAt(at-1) != nil || l.runAt(e.To) == nil:
		case inAnswer(node), !slices.ContainsFunc(e.sides.cuts, func(c cut) bool { return c.To > e.From && c.SideOf(node) != c.SideOf(view.member) }):
			back++
		default:
			back--
		}
	}
	return max(back, 0)
}

// countAcross counts, of the nodes that the mesh had counted when a cut began, those on
// its other sides, and those on any side that ran through the epoch.
func (e *epoch) countAcross(c cut, view *side) (far, sure int) {
	for node := range e.nodes {
		if !e.established(e.nodes[node].runAt(c.From), c.From) || e.stranger(node, view) {
			continue
		}
		if c.SideOf(node) != c.SideOf(view.member) {
			far++
		}
		if e.presences[node] == in {
			sure++
		}
	}
	return far, sure
}

// stranger reports whether a joiner has yet to spend, beside any router of a side, the time that sides get to meet.
// The side may have got the same packets as if it had never started, so no cut holds it against the side.
func (e *epoch) stranger(node int, view *side) bool {
	l := &e.nodes[node]
	since := span{From: l.runs[0].From, To: e.To}
	if since.From < 0 {
		return false
	}
	for other := range e.nodes {
		if e.sides.of(other) != view || e.nodes[other].runAt(e.To) == nil {
			continue
		}
		var apart []span
		for _, c := range e.Cuts {
			if c.SideOf(node) != c.SideOf(other) {
				apart = append(apart, span{From: c.From, To: c.To})
			}
		}
		if since.To-since.From-covered(since, apart, l.pauses(), l.hampered()) >= e.shortAbsence() {
			return false
		}
	}
	return true
}

// remembers reports whether a side has a member that knew the mesh at a moment and has kept its disk since.
func (e *epoch) remembers(view *side, at time.Duration) bool {
	for node := range e.nodes {
		l := &e.nodes[node]
		wiped := slices.ContainsFunc(l.runs, func(r run) bool { return r.From >= at && r.From <= e.To && !r.ownDisk })
		if e.sides.of(node) == view && e.presences[node] == in && e.established(l.runAt(at), at) && !wiped {
			return true
		}
	}
	return false
}

// whyPartition explains why an answer must say partition, or is empty.
func (e *epoch) whyPartition(s *shortfall, count Number) string {
	losses := slices.Clone(s.certain)
	for _, l := range s.blurred {
		l.lost -= int(count.High)
		losses = append(losses, l)
	}
	for _, l := range losses {
		if minority := 2*l.lost > l.members; minority || mustLabel(l.lost, l.members) && e.To-l.at < labeledFor {
			return fmt.Sprintf("it says whole, but lacks at least %d of the %d members at %.4g", l.lost, l.members, e.lengths(l.at))
		}
	}
	return ""
}

// mustBeWhole reports whether, at a moment, no cut and no more than ordinary churn can explain a partition label.
func (h *History) mustBeWhole(a *attendance, at time.Duration) bool {
	recent := span{From: at - 2*h.Epoch, To: at}
	if len(h.cutsAround(recent)) > 0 {
		return false
	}
	lost, _ := a.findLoss(h.Epoch+2*h.edgeBlur(),
		func(x absence) bool { return touches(x.span, widen(recent, h.edgeBlur())) || x.replaced && x.From < at },
		func(lost int, during span) bool {
			// Joiners are counted when a pass comes, so a loss just after them looks like one just before.
			uncounted := a.joinedIn(span{From: max(during.From-h.Epoch/2, 0), To: max(during.From, 0)})
			return float64(lost) >= ordinaryChurn*float64(a.runningBefore(during.From)-uncounted)
		})
	return lost == 0
}
