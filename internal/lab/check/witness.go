package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// A witness is the set of nodes whose records the mixers say that a result holds. It is never believed: it only
// proposes how the blurs fell. The set that is tested is always a legal one, so a false witness cannot excuse an answer.

// resultName tells results apart: see Answer.Result.
type resultName struct {
	epoch int64
	side  string
}

// NoteHeld adds nodes to the witness of the answers that bear an epoch's id and a side's.
func (h *History) NoteHeld(epoch int64, side string, nodes []int) {
	if h.held == nil {
		h.held = map[resultName]*nodeSet{}
	}
	name := resultName{epoch, side}
	held := h.held[name]
	if held == nil {
		held = &nodeSet{}
		h.held[name] = held
	}
	for _, node := range nodes {
		held.add(node)
	}
}

// reading is a node's of its record for a pass. Like a witness, it only proposes how a blur fell.
type reading struct {
	at      time.Duration
	expired bool
}

// NoteRead notes one. It may be called for different nodes at once.
func (h *History) NoteRead(node int, at time.Duration, expired bool) {
	l := &h.nodes[node]
	if last := len(l.readings) - 1; last < 0 || l.readings[last].at <= l.writtenAt || l.readings[last].expired != expired {
		l.readings = append(l.readings, reading{at, expired})
	}
}

// picksAsRead is picksAt with the record that each node says it has read.
func (v *view) picksAsRead(held *nodeSet) []int {
	end := v.atEnd().To
	picks := v.expected.picksAt(held, end)
	for i, c := range v.expected.choices {
		readings := v.nodes[c.node].readings
		later := sort.Search(len(readings), func(i int) bool { return readings[i].at > end })
		if later == 0 || picks[i] == leftOut {
			continue
		}
		read, found := readings[later-1], false
		for pick, r := range c.records {
			if math.IsNaN(r.UplinkMbps) == read.expired && (!found || r.since <= read.at) {
				picks[i], found = pick, true
			}
		}
	}
	return picks
}

// Held lists the nodes that NoteHeld has named for an answer.
func (h *History) Held(a *Answer) []int {
	if held := h.witnessOf(a); held != nil {
		return slices.Sorted(held.all)
	}
	return nil
}

// witnessOf is nil unless the answer must be explained by a set of whole nodes, however many are blurred.
func (h *History) witnessOf(a *Answer) *nodeSet {
	if !h.Witnessed || a.Baseline {
		return nil
	}
	if held := h.held[resultName{a.Epoch.ID, cmp.Or(a.Result, a.Scope.Side)}]; held != nil {
		return held
	}
	return &nodeSet{}
}

// likelyHeld is the blurred nodes that ran from the very start to the very end, and were then awake and in reach.
func (v *view) likelyHeld() *nodeSet {
	held, end := &nodeSet{}, instant(v.To)
	for _, c := range v.expected.choices {
		r := v.runThrough(c.node)
		away := !v.nodes[c.node].upThrough(end) || anyTouches(v.apartFrom(c.node).certain, end) || anyTouches(v.lineSpells(c.node), end)
		if r.From <= v.From && r.To >= v.To && !away {
			held.add(c.node)
		}
	}
	return held
}

// recordMoments is how many moments of the blur are tried, since a witness does not say which record a node was held with.
const recordMoments = 25

// followWitness settles the blurs as a witness proposes. If that misses a figure, it looks for a set nearby.
// Without success, it returns the truth of the set that was proposed.
func (v *view) followWitness(held *nodeSet, figures []figure) (t *truth, fits bool) {
	x, best := v.expected, v.descentFrom(held, figures)
	proposed := x.truthOf(best.picks)
	if proposed.fits(figures) {
		return proposed, true
	}
	best.run()
	if nearby := x.truthOf(best.picks); nearby.fits(figures) {
		return nearby, true
	}
	return proposed, false
}

// guessSet does without a witness: it looks for a set near the likeliest one.
func (v *view) guessSet(figures []figure) (t *truth, fits bool) {
	d := v.descentFrom(v.likelyHeld(), figures)
	d.run()
	d.trade()
	t = v.expected.truthOf(d.picks)
	return t, t.fits(figures)
}

// descentFrom starts with some blurred nodes in, and the records of the moment that fits best.
func (v *view) descentFrom(held *nodeSet, figures []figure) *descent {
	x, blur := v.expected, v.atEnd()
	best := newDescent(x, x.picksAt(held, blur.From), figures)
	if x.anyRecordOpen() {
		if d := newDescent(x, v.picksAsRead(held), figures); d.cost() < best.cost() {
			best = d
		}
	}
	for i := 1; i < recordMoments && x.anyRecordOpen() && best.cost() > 0; i++ {
		moment := blur.From + length(blur)*time.Duration(i)/(recordMoments-1)
		if d := newDescent(x, x.picksAt(held, moment), figures); d.cost() < best.cost() {
			best = d
		}
	}
	return best
}

// picksAt counts the nodes that must count and the blurred ones that were held, each with the record that it had at a moment.
func (x *expectation) picksAt(held *nodeSet, moment time.Duration) []int {
	picks := make([]int, len(x.choices))
	for i, c := range x.choices {
		for pick, r := range c.records {
			if r.since <= moment {
				picks[i] = pick
			}
		}
		if c.optional && !held.has(c.node) {
			picks[i] = leftOut
		}
	}
	return picks
}
