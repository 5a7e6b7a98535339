//go:build linux

package audit

import (
	"math"
	"slices"
	"time"
)

func (v *verdict) hours(lengths float64) float64 {
	return lengths * float64(v.length) / float64(time.Hour)
}

// near is how far below the usual count a side may be and yet be back.
func near(usual float64) float64 { return max(usual/100, 2) }

func steep(from, to float64) bool { return from-to >= 3 && 50*(from-to) >= from }

// recentMost is the range of what an earlier count adds to the recent most of a later one. Its age is known to within an epoch.
func (v *verdict) recentMost(earlier, later headcount) (least, most float64) {
	age := later.end() - earlier.end()
	if age < 1 {
		return 0, 0
	}
	least = (earlier.least+earlier.joining())*math.Pow(0.9, v.hours(age+1)) - v.left(earlier, later)
	return math.Ceil(least), math.Ceil((earlier.most + earlier.joining()) * math.Pow(0.9, v.hours(age-1)))
}

// left counts the routers that may be taken off an earlier count: each once, if that may have had it, and until an id after it is back with its disk.
func (v *verdict) left(earlier, later headcount) float64 {
	return v.leftIn.of([...]viewpoint{earlier.view, later.view}, func() float64 { return v.countLeft(earlier, later) })
}

func (v *verdict) countLeft(earlier, later headcount) float64 {
	gone := map[int]bool{}
	for _, leaver := range v.leaves {
		wasIn := func(r *run) bool {
			return r.node == leaver.node && r.began.from <= earlier.end()+edgeBlur && r.ended.to >= earlier.end()-edgeBlur
		}
		if !leaver.ended.touches(span{earlier.end() - edgeBlur, later.end() + 0.5}) || !slices.ContainsFunc(v.runs, wasIn) {
			continue
		}
		gone[leaver.node] = true
		for _, c := range v.candidatesOf(later.view) {
			r := c.run
			if !c.optional && r.node == leaver.node && r.remembers == leaver.remembers && r.copied == leaver.copied && !leaver.legacy &&
				r.began.to <= later.end()-1.5 && r.ended.from > later.end()+0.5 {
				delete(gone, r.node)
			}
		}
	}
	return float64(len(gone))
}

// firstLine is since when a router has had both its disk and a way to an older one. No answer can have had it before.
func (v *verdict) firstLine(r *run) float64 {
	for _, c := range v.cuts {
		older := func(other *run) bool {
			return !c.divides(r.node, other.node) && other.possibly().touches(c.surely()) && (other.remembers <= c.surely().from || other.copied != nil)
		}
		if c.surely().touches(instant(r.remembers)) && (c.blackout && c.divides(r.node, mainland) || !slices.ContainsFunc(v.runs, older)) {
			return c.surely().to
		}
	}
	return r.remembers
}

// surelyNew counts the routers that a count must have had, and whose disks are newer than a moment.
func (v *verdict) surelyNew(since float64, in headcount) (least float64) {
	for _, c := range v.candidatesOf(in.view) {
		if !c.optional && v.firstLine(c.run) > since {
			least++
		}
	}
	return least
}

// newcomers is the most routers in a count whose disks may be newer than an earlier count.
func (v *verdict) newcomers(earlier, later headcount) (most float64) {
	since := earlier.end() - 1 - edgeBlur
	if earlier.hearsay {
		since = earlier.end() + 1.5
	}
	for _, c := range v.candidatesOf(later.view) {
		if v.firstLine(c.run) >= since || c.run.copied != nil && c.run.copied.flashed >= since {
			most++
		}
	}
	return most
}

// reason is a cause for the label: the size that a side fell short of, and the ends of the epochs between which it did.
type reason struct {
	usual float64
	span
}

// demands lists the reasons that surely hold at the end of a past: its earliest fall that stands, and its shortfall.
func (v *verdict) demands(p past, at float64) (reasons []reason) {
	for _, word := range v.accepted {
		if v.cutOffFrom(word, p.now().view.node, at) {
			continue
		}
		// The side starts afresh from its last answer before the word, less the routers that had gone since.
		for i, c := range slices.Backward(p) {
			if word.from <= at && c.answer != nil && c.end() <= word.to+edgeBlur {
				p = slices.Clone(p[i:])
				for _, member := range v.candidatesOf(c.view) {
					if !member.optional && member.run.ended.from < word.to {
						p[0].least--
					}
				}
				break
			}
		}
	}
	answers := slices.DeleteFunc(slices.Clone(p), func(c headcount) bool { return c.answer == nil })
	var fall, shortfall *reason
	for k, c := range answers {
		if fall == nil {
			fall = v.standingFall(p, answers, k)
		}
		switch from, most := v.surelyMost(answers[:k], c); {
		case c.most >= most || 20*(most-c.most) < most:
			shortfall = nil
		case shortfall == nil:
			shortfall = &reason{most, span{from.end(), c.end()}}
		default:
			shortfall.usual = most
		}
	}
	for _, r := range []*reason{fall, shortfall} {
		if r != nil {
			reasons = append(reasons, *r)
		}
	}
	return reasons
}

// cutOffFrom reports whether a cut has kept a word from a node until a moment.
func (v *verdict) cutOffFrom(w word, node int, until float64) bool {
	since := span{w.from, until}
	return slices.ContainsFunc(v.apart(w.node, node, since), func(k *cut) bool { return k.surely().contains(since) })
}

func (v *verdict) surelyMost(earlier past, c headcount) (from headcount, most float64) {
	for _, e := range earlier {
		if least, _ := v.recentMost(e, c); least > 0 && least >= most {
			from, most = e, least
		}
	}
	return from, most
}

// standingFall is the fall that one of a side's answers surely showed, if no later one has ended it.
func (v *verdict) standingFall(p, answers past, k int) *reason {
	c := answers[k]
	for i := k - 1; i >= 0; i-- {
		from := answers[i]
		if steep(from.least, c.most) && (c.end()-from.end() <= 1 || i == k-1 && fellFast(p, from, c)) && v.stands(from, from.least, answers, k) {
			// It may be measured from a later count only if that is lower.
			later := func(l headcount) bool { return steep(l.least, c.most) && l.least < from.least }
			if !slices.ContainsFunc(answers[:k], func(l headcount) bool { return c.end()-l.end() <= 1 && later(l) }) {
				return &reason{from.least, span{from.end(), c.end()}}
			}
		}
	}
	if from, most := v.surelyMost(answers[:k], c); 2*c.most < most && v.stands(from, most, answers, k) {
		return &reason{most, span{from.end(), c.end()}}
	}
	return nil
}

// fellFast reports whether a loss between two answers, with only refusals between them, was surely a fall within some epoch.
func fellFast(p past, from, to headcount) bool {
	between := slices.DeleteFunc(slices.Clone(p), func(c headcount) bool { return c.end() < from.end() || c.end() > to.end() })
	return steep(from.least, from.least-(from.least-to.most)/math.Ceil(to.end()-from.end())) || slices.ContainsFunc(between, func(a headcount) bool {
		return slices.ContainsFunc(between, func(b headcount) bool {
			return a.end() < b.end() && b.end() <= a.end()+1 && steep(min(a.least, from.least), max(b.most, to.most))
		})
	})
}

// stands reports whether none of the answers since the first to show a fall can have ended it.
// New routers do not bring a side back to half while the lost are away.
func (v *verdict) stands(from headcount, usual float64, answers past, first int) bool {
	smaller, was := false, min(usual, from.least)
	newFrom := from.end() + 0.5
	if last := answers[first-1]; 2*last.least >= usual {
		newFrom = max(newFrom, last.end()-1+edgeBlur)
	}
	for _, c := range answers[first:] {
		if smaller {
			own := c.most - v.surelyNew(newFrom, c)
			smaller = 2*own < usual && own+v.replaced(from, answers[first], c) < usual
		}
		smaller = smaller || 2*c.most < usual
		if !smaller && (c.most >= was-near(was) || v.hours(c.end()+1-from.end()) >= 24) {
			return false
		}
	}
	return true
}

// allowances lists the reasons that may have held within two epochs of a moment. A side that has said whole has no fall to go back to.
func (v *verdict) allowances(p past, at float64) (reasons []reason) {
	for _, word := range v.accepted {
		if word.to+2 < at && !v.cutOffFrom(word, p.now().view.node, at-2) {
			p = slices.DeleteFunc(slices.Clone(p), func(c headcount) bool { return c.end() < word.from-1.5 })
		}
	}
	lastWhole := p.lastWhole()
	recent := func(ended int) bool { return ended == len(p) || at <= p[ended].end()+2+edgeBlur/10 }
	for k, c := range slices.Backward(p) {
		if k < len(p)-1 && c.answer != nil && c.answer.Scope.Kind == "whole" {
			break
		}
		answeredSince := false
		for _, from := range slices.Backward(p[:k]) {
			least, most := v.recentMost(from, c)
			if c.least < most && 40*(most-c.least) >= most && recent(k+1) {
				reasons = append(reasons, reason{least, span{max(from.end(), lastWhole-0.5), c.end()}})
			}
			if 2*c.least < most && recent(k+v.mayStandFor(from, most, p, k)) {
				reasons = append(reasons, reason{least, span{from.end(), c.end()}})
			}
			if (!answeredSince || c.end()-from.end() <= 1) && from.most-c.least >= 3 && 100*(from.most-c.least) >= from.most && recent(k+v.mayStandFor(from, from.most, p, k)) {
				reasons = append(reasons, reason{from.least, span{from.end(), c.end()}})
			}
			answeredSince = answeredSince || from.answer != nil
		}
	}
	return reasons
}

// mayStandFor is how many counts of a past, from the k-th on, come before one that surely ends a fall.
func (v *verdict) mayStandFor(from headcount, usual float64, p past, k int) int {
	counts, fell := p[k:], p[k]
	if i := slices.IndexFunc(p, func(c headcount) bool { return c.end() > from.end() && usual-c.most > near(usual) }); i >= 0 {
		fell = p[i]
	}
	for i, c := range counts {
		newcomers := v.newcomers(from, c)
		known := c.answer != nil || counts[0].answer == nil // a fall that an answer showed takes another to end
		if own := c.least - newcomers; known && 2*own >= usual && (min(own+v.replaced(from, fell, c), c.least) >= usual-near(usual) || v.hours(c.end()-1-from.end()) > 24) {
			return i
		}
	}
	return len(counts)
}

// replaced counts the routers that outlasted a fall between two counts, and had stopped before a later one.
// New routers that take their places do not stand in for those that were lost.
func (v *verdict) replaced(from, to, later headcount) float64 {
	return v.replacedIn.of([...]viewpoint{from.view, to.view, later.view}, func() float64 { return v.countReplaced(from, to, later) })
}

func (v *verdict) countReplaced(from, to, later headcount) (gone float64) {
	running := v.runningAt(later.end() - edgeBlur)
	for _, c := range v.candidatesOf(to.view) {
		if !c.optional && c.run.began.to < from.end()-1-edgeBlur && !slices.ContainsFunc(running, func(r *run) bool { return r.node == c.run.node }) {
			gone++
		}
	}
	return gone
}
