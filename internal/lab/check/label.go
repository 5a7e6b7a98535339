package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// A majority that misses this many nodes must say partition, for this long.
// Below ordinaryChurn in every epoch a mesh must say whole.
const (
	labeledShare  = 0.02
	labeledNodes  = 3
	labeledFor    = 24 * time.Hour
	ordinaryChurn = 0.01
)

// absence is a time in which a node that had been running was away.
type absence struct {
	span
	// outage is set if it was a failure, and of a node that the mesh had counted.
	outage bool
}

// attendance follows the size of the mesh through the run.
type attendance struct {
	starts, stops []time.Duration
	absences      []absence // by start
}

func takeAttendance(h *History) attendance {
	var a attendance
	for node := range h.nodes {
		l := &h.nodes[node]
		for i, r := range l.runs {
			a.starts = append(a.starts, r.From)
			if r.To == scenario.Forever {
				continue
			}
			a.stops = append(a.stops, r.To)
			down := span{From: r.To, To: scenario.Forever}
			if i+1 < len(l.runs) {
				down.To = l.runs[i+1].From
			}
			a.absences = append(a.absences, absence{down, !r.polite && h.established(&r, r.To)})
		}
		for _, pause := range l.pauses() {
			a.absences = append(a.absences, absence{pause, h.established(l.runAt(pause.From), pause.From)})
		}
		for _, s := range l.hampered() {
			a.absences = append(a.absences, absence{span: s})
		}
	}
	slices.Sort(a.starts)
	slices.Sort(a.stops)
	slices.SortStableFunc(a.absences, func(x, y absence) int { return cmp.Compare(x.From, y.From) })
	return a
}

// runningBefore counts the nodes that were running just before a moment.
func (a *attendance) runningBefore(at time.Duration) int {
	started, _ := slices.BinarySearch(a.starts, at)
	stopped, _ := slices.BinarySearch(a.stops, at)
	return started - stopped
}

// findLoss looks for a stretch of time in which enough of the chosen absences began.
func (a *attendance) findLoss(stretch time.Duration, chosen func(absence) bool, enough func(lost, running int) bool) (loss, bool) {
	var recent []time.Duration
	for _, next := range a.absences {
		if !chosen(next) {
			continue
		}
		for recent = append(recent, next.From); recent[0] < next.From-stretch; {
			recent = recent[1:]
		}
		if l := (loss{recent[0], len(recent), a.runningBefore(recent[0])}); enough(l.lost, l.running) {
			return l, true
		}
	}
	return loss{}, false
}

// loss says that at least lost of the running nodes went missing at a moment.
type loss struct {
	at            time.Duration
	lost, running int
}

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
