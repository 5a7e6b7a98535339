package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Grader grades one run. Its History must not change any more.
type Grader struct {
	history      *History
	report       Report
	answers      map[*Answer]*answerNotes
	groups       map[groupKey]*group
	byEpoch      map[int64][]*group
	ages, delays *histogram
	fullPairs    int
	mustRefuse   func() bool // worked out when first needed
	// Scratch for one node.
	advances []advance
	reached  []completeness
}

type answerNotes struct {
	completeness completeness
	cuts         []cut
}

// group is the nodes that served one answer from one place in the network. It is graded once.
type group struct {
	answer  *Answer
	node    int           // the first one observed
	started time.Duration // cuts that were over by then do not bind that node to a side
	nodes   int
	seen    span
	wrong   bool
}

type groupKey struct {
	answer *Answer
	place  uint64
	// untimely keeps sightings that came too early or too late apart from the rest.
	untimely bool
}

// NewGrader starts grading against a complete history.
func NewGrader(h *History) *Grader {
	g := &Grader{
		history: h, answers: map[*Answer]*answerNotes{}, groups: map[groupKey]*group{}, byEpoch: map[int64][]*group{},
		ages: newHistogram(h.Epoch), delays: newHistogram(h.Epoch), mustRefuse: sync.OnceValue(h.beyondRecovery),
	}
	for end := h.Epoch; end <= time.Duration(h.Epochs)*h.Epoch; end += h.Epoch / 2 {
		g.report.Epochs = append(g.report.Epochs, EpochGrade{ID: h.epochEndingAt(end), End: h.lengths(end)})
	}
	g.reached = make([]completeness, len(g.report.Epochs))
	return g
}

// graded is an epoch's place in Report.Epochs.
func (g *Grader) graded(id int64) (index int, ok bool) {
	offset := id - g.history.epochEndingAt(g.history.Epoch)
	return int(offset), offset >= 0 && offset < int64(len(g.report.Epochs))
}

// Observe takes everything that one node served. Call it once for each node that was watched, even if it
// served nothing. A node that was not watched is part of the truth, but not of the answered share or the age.
func (g *Grader) Observe(node int, sightings []Sighting) {
	h := g.history
	l := h.life(node)
	g.advances = g.advances[:0]
	clear(g.reached)
	for _, s := range sightings {
		notes, window := g.notesOn(s.Answer), h.window(s.Answer.Epoch.ID)
		g.enroll(node, s, notes.cuts)
		if notes.completeness == incomplete || s.First < window.To-h.edgeBlur() {
			continue
		}
		g.advances = append(g.advances, advance{s.First, window.To})
		if i, ok := g.graded(s.Answer.Epoch.ID); ok && s.First <= window.To+h.Epoch {
			g.reached[i] = max(g.reached[i], notes.completeness)
			g.delays.addPoint(s.First - window.To)
		}
	}
	slices.SortFunc(g.advances, func(a, b advance) int { return cmp.Compare(a.at, b.at) })
	g.ages.addAges(l, g.advances, span{From: h.Epoch, To: h.watchedUntil(node)})
	g.countAnswered(l, h.watchedUntil(node))
	g.checkRecovery(node, sightings)
}

func (g *Grader) notesOn(a *Answer) *answerNotes {
	notes := g.answers[a]
	if notes == nil {
		notes = &answerNotes{completenessOf(figuresOf(a, g.history.Regions)), g.history.cutsAround(g.history.window(a.Epoch.ID))}
		g.answers[a] = notes
	}
	return notes
}

// enroll adds a sighting to the group of nodes that must have served the same.
func (g *Grader) enroll(node int, s Sighting, cuts []cut) {
	h := g.history
	if s.ByID {
		s.Last = min(s.First, h.window(s.Answer.Epoch.ID).To+h.Epoch)
	}
	seen := span{From: s.First, To: s.Last}
	// A process that started after the epoch has no side in it but the one it is on when it gets the answer.
	started := s.First
	if r := h.nodes[node].runAt(s.First); r != nil && r.From <= h.window(s.Answer.Epoch.ID).To {
		started = r.From
	}
	kind, _ := h.untimely(s.Answer, seen)
	key := groupKey{answer: s.Answer, untimely: kind != ""}
	for _, c := range cuts {
		side := uint64(c.SideOf(node)) + 1
		if c.To < started {
			side = 0
		} else if h.caughtTail(c, started) {
			side += uint64(started) << 16 // how long it was cut off depends on its start
		}
		key.place = (key.place + side) * 0x9e3779b97f4a7c15
	}
	grp := g.groups[key]
	if grp == nil {
		grp = &group{answer: s.Answer, node: node, started: started, seen: seen}
		g.groups[key] = grp
		g.byEpoch[s.Answer.Epoch.ID] = append(g.byEpoch[s.Answer.Epoch.ID], grp)
	}
	grp.nodes++
	grp.seen = span{From: min(grp.seen.From, seen.From), To: max(grp.seen.To, seen.To)}
}

// untimely checks when an answer was served. Expiry is what keeps the promise about two epochs: an
// unexpired answer's epoch began at most two lengths ago, so it is right about every older event.
func (h *History) untimely(a *Answer, seen span) (Kind, string) {
	// Routers' clocks agree only so well, and a tenth of the blur leaves the rest for the protocol.
	end, grace := h.window(a.Epoch.ID).To, h.Epoch/300+h.Slack
	switch {
	case seen.From < end-grace:
		return KindEarly, fmt.Sprintf("it was served at %.4f, before its end", h.lengths(seen.From))
	case seen.To > end+h.Epoch+grace:
		return KindExpired, fmt.Sprintf("it was still served as the newest at %.4f", h.lengths(seen.To))
	default:
		return "", ""
	}
}

// upThrough reports whether one process ran, unpaused, for all of a time.
func (l *life) upThrough(s span) bool {
	r := l.runAt(s.From)
	return r != nil && r.To >= s.To && !anyTouches(l.pauses(), s)
}

func (g *Grader) countAnswered(l *life, until time.Duration) {
	for i := range g.report.Epochs {
		grade := &g.report.Epochs[i]
		window := g.history.window(grade.ID)
		if window.To += g.history.Epoch; window.To > until || !l.upThrough(window) {
			continue
		}
		grade.Eligible++
		if g.reached[i] >= complete {
			grade.Answered++
		}
		if g.reached[i] == full {
			g.fullPairs++
		}
	}
}
