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

func mustLabel(lost, running int) bool {
	return lost >= labeledNodes && float64(lost) >= labeledShare*float64(running)
}

// shortfall is what one side must know to be missing from an epoch.
type shortfall struct {
	// certain holds losses that no answer of the side covers.
	certain []loss
	// blurred holds short cuts. Their lost counts the nodes that a whole answer covers at least.
	blurred []loss
}

func (e *epoch) findShortfall(view *side, a *attendance) *shortfall {
	var s shortfall
	stillAway := func(x absence) bool {
		return x.outage && x.From < e.To-e.shortAbsence() && x.To > e.To && x.From > e.To-labeledFor
	}
	if l, found := a.findLoss(e.Epoch/2, stillAway, mustLabel); found && e.remembers(view, l.at) {
		s.certain = append(s.certain, l)
	}
	for _, c := range e.sides.cuts {
		if !c.certain || !e.remembers(view, c.From) {
			continue
		}
		far, sure := e.countAcross(c, view)
		if running := a.runningBefore(c.From); covered(e.span, []span{c.Span}) > e.shortAbsence() {
			s.certain = append(s.certain, loss{c.From, far, running})
		} else {
			s.blurred = append(s.blurred, loss{c.From, sure, running})
		}
	}
	return &s
}

// countAcross counts, of the nodes that the mesh had counted when a cut began, those on
// its other sides, and those on any side that ran through the epoch.
func (e *epoch) countAcross(c cut, view *side) (far, sure int) {
	for node := range e.nodes {
		if !e.established(e.nodes[node].runAt(c.From), c.From) {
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
		if minority := 2*l.lost > l.running; minority || mustLabel(l.lost, l.running) && e.To-l.at < labeledFor {
			return fmt.Sprintf("it says whole, but lacks at least %d of the %d nodes that ran at %.4g", l.lost, l.running, e.lengths(l.at))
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
	_, shaken := a.findLoss(h.Epoch+2*h.edgeBlur(),
		func(x absence) bool { return touches(x.span, widen(recent, h.edgeBlur())) },
		func(lost, running int) bool { return float64(lost) >= ordinaryChurn*float64(running) })
	return !shaken
}
