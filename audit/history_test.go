//go:build linux

package audit

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// Times are in epoch lengths from the history's origin.
const (
	edgeBlur     = 1.0 / 30
	jointBlur    = 1.0 / 10
	shortAbsence = 1.0 / 4
)

// span is a stretch of time. For an event it runs from just before the audit caused it until it had surely happened.
type span struct{ from, to float64 }

var never = span{math.Inf(1), math.Inf(1)}

func (s span) touches(o span) bool   { return s.from <= o.to && o.from <= s.to }
func (s span) contains(o span) bool  { return s.from <= o.from && o.to <= s.to }
func (s span) widen(by float64) span { return span{s.from - by, s.to + by} }
func instant(at float64) span        { return span{at, at} }

// overlap is how much of s lies in any of the others.
func (s span) overlap(others []span) (total float64) {
	slices.SortFunc(others, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, o := range others {
		if from, to := max(s.from, o.from), min(s.to, o.to); from < to {
			total, s.from = total+to-from, to
		}
	}
	return total
}

// spell is a state between two events.
type spell struct{ began, ended span }

func (s spell) surely() span   { return span{s.began.to, s.ended.from} }
func (s spell) possibly() span { return span{s.began.from, s.ended.to} }

// run is one process of a node.
type run struct {
	spell
	node    int
	address string
	crashed bool
	pauses  []spell
	records []heldRecord
	// strandedBy is a cut in which the process knows no address on its side, so it may refuse.
	strandedBy *cut
}

type heldRecord struct {
	since  span
	record record
}

// recordsIn lists the records that the process may have held at some moment of a span.
func (r *run) recordsIn(s span) (records []record) {
	for i, held := range r.records {
		replaced := never
		if i+1 < len(r.records) {
			replaced = r.records[i+1].since
		}
		if (spell{held.since, replaced}).possibly().touches(s) {
			records = append(records, held.record)
		}
	}
	return records
}

func (r *run) pausedIn(s span) bool {
	return slices.ContainsFunc(r.pauses, func(p spell) bool { return p.possibly().touches(s) })
}

// cut divides the mesh. Nodes that it does not list are on side 0, with node 0. Cuts may overlap.
type cut struct {
	spell
	side map[int]int
}

func (c *cut) divides(a, b int) bool { return c.side[a] != c.side[b] }

// lingering adds the time that sides get to meet again.
func (c *cut) lingering() span { return span{c.began.from, c.ended.to + shortAbsence} }

type revision struct {
	*questions
	fromEpoch int64
	node      int
	submitted span
}

// exchange is one request and its reply.
type exchange struct {
	span
	run                         *run
	method, path, request, body string
	status                      int
	age, retryAfter             string // headers
}

// history is all that the audit did and heard.
type history struct {
	origin    time.Time
	length    time.Duration
	runs      []*run
	cuts      []*cut
	revisions []revision // by number
	accepted  []span     // each accept-losses
	heavyLoss []spell    // 2% or more
	stalls    []span     // the whole machine stood still, so every node was paused
	exchanges []exchange
}

func (h *history) now() float64 { return float64(time.Since(h.origin)) / float64(h.length) }

func (h *history) epochID(end float64) int64 {
	return h.origin.UnixNano()/int64(h.length/2) + int64(math.Round(2*end))
}

func (h *history) epoch(id int64) span {
	end := float64(id-h.epochID(0)) / 2
	return span{end - 1, end}
}

// apart lists the cuts between two nodes that may bear on a span.
func (h *history) apart(a, b int, s span) (cuts []*cut) {
	for _, c := range h.cuts {
		if c.divides(a, b) && c.lingering().touches(s) {
			cuts = append(cuts, c)
		}
	}
	return cuts
}

// cutChanges reports whether any cut began or ended in a span.
func (h *history) cutChanges(s span) bool {
	return slices.ContainsFunc(h.cuts, func(c *cut) bool { return c.began.touches(s) || c.ended.touches(s) })
}

// nodes lists each node that had started by a moment.
func (h *history) nodes(by float64) (nodes []int) {
	for _, r := range h.runs {
		if r.began.from <= by {
			nodes = append(nodes, r.node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// runningAt lists the processes that may have been running at a moment.
func (h *history) runningAt(at float64) []*run {
	return slices.DeleteFunc(slices.Clone(h.runs), func(r *run) bool { return !r.possibly().contains(instant(at)) })
}

// uptime is how much of a span a node surely ran for, in all its processes.
func (h *history) uptime(node int, s span) float64 {
	var up []span
	for _, r := range h.runs {
		if r.node == node {
			up = append(up, r.surely())
		}
	}
	return s.overlap(up)
}

// undisturbed reports whether a process ran, and was in reach of a node, for all of a span.
func (h *history) undisturbed(r *run, from int, s span) bool {
	return r.surely().contains(s) && !r.pausedIn(s) && len(h.apart(r.node, from, s)) == 0 && !slices.ContainsFunc(h.stalls, s.touches)
}

// calm reports whether nothing that may cost a node its answer for an epoch began or ended, and the loss was under 2%.
func (h *history) calm(node int, end float64) bool {
	window, events := span{end - 1 - edgeBlur, end + 0.5}, slices.Clone(h.stalls)
	for _, r := range h.runs {
		events = append(events, r.began, r.ended)
		for _, p := range r.pauses {
			events = append(events, p.began, p.ended)
		}
	}
	for _, c := range h.cuts {
		another := func(o *cut) bool {
			series := maps.Equal(o.side, c.side) && o.began.from < c.began.from && c.began.from-o.ended.to < 1
			return o != c && (series || o.surely().touches(c.surely()) || o.possibly().touches(window))
		}
		oneOther := len(c.side) == 1 && c.side[node] == 0 && c.ended.from-c.began.to > 1.0/6 && !slices.ContainsFunc(h.cuts, another)
		if pass := instant(end).widen(1.0 / 10); !oneOther || c.began.touches(pass) || c.ended.touches(pass) {
			events = append(events, c.began, span{c.ended.from, c.lingering().to})
		}
	}
	for _, l := range h.heavyLoss {
		events = append(events, l.possibly())
	}
	return !slices.ContainsFunc(events, window.touches)
}
