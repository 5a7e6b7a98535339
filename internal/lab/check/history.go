// Package check grades what nodes served against what really happened to them. It works from the
// promises alone and shares no logic with the protocol or its arithmetic.
//
// Fill a History, make a Grader, pass it each node's sightings, and read the Report.
// Times count from History.Origin, the start of the first graded epoch, and may be negative.
package check

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// History is what really happened. Each node's events must be added in order of time;
// different nodes may be added in any order. An event that changes nothing is ignored.
type History struct {
	// Origin is a multiple of half an epoch since 1970.
	Origin time.Time
	Epoch  time.Duration
	// Epochs is the graded length: 2*Epochs-1 overlapping epochs count toward the answered share.
	// Answers for other epochs are checked all the same.
	Epochs int
	// Regions names the regions that records refer to by number.
	Regions []string
	// Cuts holds the separations with the times at which packets really stopped and flowed again.
	Cuts []scenario.Cut
	// PossibleCuts holds times at which a separation may have been in force, for all the observer knows.
	PossibleCuts []scenario.Cut
	// Calm, if not zero, is when the last fault was over. Answers must be back two epochs later.
	Calm time.Duration
	// Slack is how far the observer's timing may be off. It widens each blur and deadline.
	Slack time.Duration

	nodes []life
	// Both hold, by node, since when.
	badClocks, unwatched map[int]time.Duration
	// moves holds, by node, when its address changed.
	moves map[int][]time.Duration
}

// NewHistory starts an empty history for a plan. Its cuts are as planned.
func NewHistory(plan *scenario.Plan, origin time.Time) *History {
	h := &History{
		Origin: origin, Epoch: plan.Epoch, Epochs: plan.File.Epochs,
		Cuts: plan.Separations(), Calm: plan.Time(plan.File.CalmAfter),
		nodes: make([]life, len(plan.Records)),
	}
	for region := range plan.Regions() {
		h.Regions = append(h.Regions, scenario.RegionName(region))
	}
	return h
}

type span = scenario.Span

// life is one node's history.
type life struct {
	runs    []run
	records []heldRecord
	mishaps *mishaps // nil for most nodes
}

// run is one process.
type run struct {
	span
	ownDisk bool
	blank   bool // it started with an empty disk
	ownCopy bool // it started with an old copy of its own disk
	polite  bool // it ended by saying goodbye
	// reached lists peers that it is known to have reached in the pass during which it failed.
	reached []int
}

type heldRecord struct {
	since time.Duration
	scenario.Record
}

type mishaps struct {
	pauses   []span
	hampered []span
}

func (h *History) life(node int) *life {
	for len(h.nodes) <= node {
		h.nodes = append(h.nodes, life{})
	}
	return &h.nodes[node]
}

func (h *History) mishaps(node int) *mishaps {
	l := h.life(node)
	if l.mishaps == nil {
		l.mishaps = &mishaps{}
	}
	return l.mishaps
}

func (l *life) running() bool {
	return len(l.runs) > 0 && l.runs[len(l.runs)-1].To == scenario.Forever
}

// Start notes that a process started, and the record that is true of it.
func (h *History) Start(node int, at time.Duration, record scenario.Record, disk scenario.Disk) {
	if l := h.life(node); !l.running() {
		l.runs = append(l.runs, run{span: span{From: at, To: scenario.Forever}, ownDisk: disk == scenario.OwnDisk, blank: disk == scenario.EmptyDisk})
		h.SetRecord(node, at, record)
	}
}

// CopiedAt notes that the image from which a process has just started was taken from the router itself, and when.
// It still names the router, unless the router had only just got that disk, or has had another since.
func (h *History) CopiedAt(node int, at time.Duration) {
	runs := h.life(node).runs
	last := len(runs) - 1
	runs[last].ownCopy = !slices.ContainsFunc(runs[:last], func(r run) bool { return !r.ownDisk && r.From > at-h.Epoch && r.From >= 0 })
}

// Stop notes a crash. Reached, if known, lists peers that the node had reached in
// the running pass: while one of them lives on, the longer blur after an epoch's end does not apply.
func (h *History) Stop(node int, at time.Duration, reached ...int) {
	if l := h.life(node); l.running() {
		h.Resume(node, at)
		last := &l.runs[len(l.runs)-1]
		last.To, last.reached = at, reached
	}
}

// Leave notes a polite leave. Unlike an outage, it need not be labeled a partition.
func (h *History) Leave(node int, at time.Duration) {
	if l := h.life(node); l.running() {
		h.Stop(node, at)
		l.runs[len(l.runs)-1].polite = true
	}
}

// SetRecord notes a record that the node acknowledged.
func (h *History) SetRecord(node int, at time.Duration, record scenario.Record) {
	l := h.life(node)
	l.records = append(l.records, heldRecord{at, record})
}

// Pause notes that a process was frozen.
func (h *History) Pause(node int, at time.Duration) {
	if l := h.life(node); l.running() && !l.paused() {
		m := h.mishaps(node)
		m.pauses = append(m.pauses, span{From: at, To: scenario.Forever})
	}
}

// Resume notes the end of a pause.
func (h *History) Resume(node int, at time.Duration) {
	if l := h.life(node); l.paused() {
		l.mishaps.pauses[len(l.mishaps.pauses)-1].To = at
	}
}

func (l *life) paused() bool {
	pauses := l.pauses()
	return len(pauses) > 0 && pauses[len(pauses)-1].To == scenario.Forever
}

func (l *life) pauses() []span {
	if l.mishaps == nil {
		return nil
	}
	return l.mishaps.pauses
}

func (l *life) hampered() []span {
	if l.mishaps == nil {
		return nil
	}
	return l.mishaps.hampered
}

// runAt is the process that was running at a moment, or nil.
func (l *life) runAt(at time.Duration) *run {
	for i := range l.runs {
		if r := &l.runs[i]; r.From <= at && at <= r.To {
			return r
		}
	}
	return nil
}

// Hamper notes a time in which a node ran but can be called neither connected nor cut off: it was
// starved of CPU, no packet had reached it yet, or a fault hit it at an unknown moment.
// Epochs that this touches may cover it or not.
func (h *History) Hamper(node int, during scenario.Span) {
	m := h.mishaps(node)
	m.hampered = append(m.hampered, during)
}

// Move notes that a router got a new address.
func (h *History) Move(node int, at time.Duration) {
	if h.moves == nil {
		h.moves = map[int][]time.Duration{}
	}
	h.moves[node] = append(h.moves[node], at)
}

// SpoilClock notes that a router's clock is wrong from a moment on.
func (h *History) SpoilClock(node int, at time.Duration) {
	if h.badClocks == nil {
		h.badClocks = map[int]time.Duration{}
	}
	if _, spoiled := h.badClocks[node]; !spoiled {
		h.badClocks[node] = at
	}
}

// Unwatch notes that nothing is known of what a node served from a moment on.
// Its answered share and age end there.
func (h *History) Unwatch(node int, at time.Duration) {
	if h.unwatched == nil {
		h.unwatched = map[int]time.Duration{}
	}
	h.unwatched[node] = at
}

// watchedUntil is when the run, or the watch on a node, ended.
func (h *History) watchedUntil(node int) time.Duration {
	end := time.Duration(h.Epochs+1) * h.Epoch
	if at, lost := h.unwatched[node]; lost {
		return min(at, end)
	}
	return end
}

// Sighting says that a node served an answer.
type Sighting struct {
	Answer *Answer
	// First is when the node was first seen to serve it, by either call.
	// Last is when it was last seen to serve it as its newest; it equals First if it never was again.
	First, Last time.Duration
	// ByID is set if the answer was only ever fetched by its epoch id, which ignores expiry.
	ByID bool
}

// NodeSeconds sums the time for which each node's processes ran between two moments.
func (h *History) NodeSeconds(from, to time.Duration) (seconds float64) {
	for node := range h.nodes {
		for _, r := range h.nodes[node].runs {
			seconds += max(0, min(r.To, to)-max(r.From, from)).Seconds()
		}
	}
	return seconds
}
