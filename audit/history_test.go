//go:build linux

package audit

import (
	"math"
	"slices"
	"time"
)

// Times are in epoch lengths from the history's origin.
const (
	edgeBlur     = 1.0 / 30
	jointBlur    = 1.0 / 10
	shortAbsence = 1.0 / 4
	jointAbsence = 1.0 / 2
	slot         = 1.0 / 12
)

// span is a stretch of time. For an event it runs from just before the audit caused it until it had surely happened.
type span struct{ from, to float64 }

var never = span{math.Inf(1), math.Inf(1)}

func instant(at float64) span     { return span{at, at} }
func epochEnding(at float64) span { return span{at - 1, at} }

func (s span) touches(o span) bool    { return s.from <= o.to && o.from <= s.to }
func (s span) contains(o span) bool   { return s.from <= o.from && o.to <= s.to }
func (s span) widen(by float64) span  { return span{s.from - by, s.to + by} }
func (s span) overlap(o span) float64 { return min(s.to, o.to) - max(s.from, o.from) }

// spell is a state between two events.
type spell struct{ began, ended span }

func exactly(s span) spell     { return spell{instant(s.from), instant(s.to)} }
func (s spell) surely() span   { return span{s.began.to, s.ended.from} }
func (s spell) possibly() span { return span{s.began.from, s.ended.to} }

// run is one process of a node.
type run struct {
	spell
	node int
	// remembers is since when its disk has been in the mesh.
	remembers float64
	// copied is set if its disk was once replaced by a copy.
	copied *diskCopy
	// legacy marks the program that an upgrade starts from. Only its numbers are judged.
	legacy  bool
	pauses  []spell
	records []*heldRecord
}

// word is an accept-losses at a node.
type word struct {
	span
	node int
}

// diskCopy says whose disk was copied, when, and when the copy was put in use.
type diskCopy struct {
	node           int
	taken, flashed float64
}

type heldRecord struct {
	since  span
	record record
}

// recordsIn lists the records that the process may have held at some moment of a span.
func (r *run) recordsIn(s span) (records []*heldRecord) {
	for i, held := range r.records {
		replaced := never
		if i+1 < len(r.records) {
			replaced = r.records[i+1].since
		}
		if (spell{held.since, replaced}).possibly().touches(s) {
			records = append(records, held)
		}
	}
	return records
}

func (r *run) pausedIn(s span) bool {
	return slices.ContainsFunc(r.pauses, func(p spell) bool { return p.possibly().touches(s) })
}

// cut divides the mesh. Nodes that it does not list are on side 0. Cuts may overlap.
// A blackout is a cut of one router, and a dropped uplink a cut of a few.
type cut struct {
	spell
	side     map[int]int
	blackout bool
}

// mainland stands for a router on side 0 of every cut.
const mainland = -1

// sidesOf numbers some sides from 1.
func sidesOf(sides ...[]int) map[int]int {
	numbers := map[int]int{}
	for i, side := range sides {
		for _, node := range side {
			numbers[node] = i + 1
		}
	}
	return numbers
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

// line is what is wrong with one router, apart from cuts.
type line struct {
	// poor is when it loses over 60%, can hold a packet for over E/30, or completes under one round trip in six in that time.
	poor []span
	// moves are its changes of address.
	moves []span
	// clockErrors are all that its wall clock has been off by, in epoch lengths.
	clockErrors []float64
	// odd is set for one that owes no answers.
	odd bool
}

// history is all that the audit did and heard.
type history struct {
	origin    time.Time
	length    time.Duration
	runs      []*run
	cuts      []*cut
	lines     map[int]line
	revisions []revision // by number
	accepted  []word
	leaves    []*run  // each process that ended politely
	heavyLoss []spell // 2% or more, in the whole mesh
	stalls    []span  // the whole machine stood still, so every node was paused
	// reached lists the peers that a node got a packet to, from an epoch's end until a moment soon after.
	reached func(node int, s span) []int
	// replied reports whether any reply reached a node in a span.
	replied   func(node int, s span) bool
	exchanges []exchange
}

func (h *history) changeLine(node int, change func(*line)) {
	l := h.lines[node]
	change(&l)
	h.lines[node] = l
}

func (h *history) moment(t time.Time) float64 { return float64(t.Sub(h.origin)) / float64(h.length) }
func (h *history) now() float64               { return h.moment(time.Now()) }

func (h *history) epochID(end float64) int64 {
	return h.origin.UnixNano()/int64(h.length/2) + int64(math.Round(2*end))
}

func (h *history) endOf(id int64) float64 { return float64(id-h.epochID(0)) / 2 }

// runningAt lists the processes that may have been running at a moment.
func (h *history) runningAt(at float64) []*run {
	return slices.DeleteFunc(slices.Clone(h.runs), func(r *run) bool { return !r.possibly().contains(instant(at)) })
}

// nodes lists each node that has ever started.
func (h *history) nodes() (nodes []int) {
	for _, r := range h.runs {
		nodes = append(nodes, r.node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
