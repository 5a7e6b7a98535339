package check

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// absence is a time in which a node that had been running was away.
type absence struct {
	span
	// outage is set if it was a failure, and of a node that the mesh had counted.
	outage bool
	// replaced is set if the node came back as what nobody could tell from a new router.
	replaced bool
}

// attendance follows the size of the mesh through the run.
type attendance struct {
	starts, stops []time.Duration
	joins         []time.Duration // each node's first start
	absences      []absence       // by start
}

func takeAttendance(h *History) attendance {
	var a attendance
	for node := range h.nodes {
		l := &h.nodes[node]
		for i, r := range l.runs {
			if a.starts = append(a.starts, r.From); i == 0 {
				a.joins = append(a.joins, r.From)
			}
			if r.To == scenario.Forever {
				continue
			}
			a.stops = append(a.stops, r.To)
			down := absence{span: span{From: r.To, To: scenario.Forever}, outage: !r.polite && h.established(&r, r.To)}
			if i+1 < len(l.runs) {
				down.To = l.runs[i+1].From
				down.replaced = h.replacedAfter(node, i)
			}
			a.absences = append(a.absences, down)
		}
		for _, pause := range l.pauses() {
			a.absences = append(a.absences, absence{span: pause, outage: h.established(l.runAt(pause.From), pause.From)})
		}
		for _, s := range l.hampered() {
			a.absences = append(a.absences, absence{span: s})
		}
	}
	slices.Sort(a.starts)
	slices.Sort(a.stops)
	slices.Sort(a.joins)
	slices.SortStableFunc(a.absences, func(x, y absence) int { return cmp.Compare(x.From, y.From) })
	return a
}

// replacedAfter reports whether a router's next run after one has neither a disk of its own nor its address.
// A move while it ran counts too, within an epoch of the restart, unless its peers had time to see it and the restart apart.
func (h *History) replacedAfter(node, run int) bool {
	runs := h.nodes[node].runs[run:]
	if len(runs) < 2 || runs[1].ownDisk || runs[1].ownCopy {
		return false
	}
	down := span{From: runs[0].To, To: runs[1].From}
	return slices.ContainsFunc(h.moves[node], func(at time.Duration) bool {
		moved := span{From: at, To: at}
		between := span{From: min(at, down.From), To: max(at, down.To)}
		return touches(moved, widen(down, h.shortAbsence())) || touches(moved, widen(down, h.Epoch)) && !h.inPlainView(node, between)
	})
}

// inPlainView reports whether nothing hid a router while it ran in a time, from some member that ran throughout.
func (h *History) inPlainView(node int, during span) bool {
	l := &h.nodes[node]
	stops := 0
	for _, r := range l.runs {
		if during.From <= r.To && r.To <= during.To {
			stops++
		}
	}
	if stops > 1 || l.runAt(during.From) == nil || len(h.cutsAround(during)) > 0 || anyTouches(l.pauses(), during) || anyTouches(l.hampered(), during) {
		return false
	}
	for other := range h.nodes {
		if h.established(h.nodes[other].runAt(during.From), during.From) && h.nodes[other].soundThrough(during) {
			return true
		}
	}
	return false
}

// runningBefore counts the nodes that were running just before a moment.
func (a *attendance) runningBefore(at time.Duration) int {
	started, _ := slices.BinarySearch(a.starts, at)
	stopped, _ := slices.BinarySearch(a.stops, at)
	return started - stopped
}

// joinedIn counts the nodes that first started in a time.
func (a *attendance) joinedIn(during span) int {
	first, _ := slices.BinarySearch(a.joins, during.From)
	last, _ := slices.BinarySearch(a.joins, during.To)
	return last - first
}

// findLoss looks for a stretch of time in which enough of the chosen absences began.
// It gives enough their number, and the time from the first of them to the last.
func (a *attendance) findLoss(stretch time.Duration, chosen func(absence) bool, enough func(lost int, during span) bool) (lost int, during span) {
	var recent []time.Duration
	for _, next := range a.absences {
		if !chosen(next) {
			continue
		}
		for recent = append(recent, next.From); recent[0] < next.From-stretch; {
			recent = recent[1:]
		}
		if during = (span{From: recent[0], To: next.From}); enough(len(recent), during) {
			return len(recent), during
		}
	}
	return 0, span{}
}
