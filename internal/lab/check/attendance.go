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
