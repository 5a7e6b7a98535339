package check

import (
	"maps"
	"slices"
	"time"
)

// longestGap is for how many epoch lengths of refusals the true counts are worked out.
const longestGap = 12

// countsBetween yields the views of a node's side for the epochs between two, which it gave no answer for.
func (j *judge) countsBetween(node int, last, now time.Duration, yield func(*view, showing)) {
	for end := max(last+j.step(), now-longestGap*j.Epoch); end < now; end += j.step() {
		e := j.recent[j.epochEndingAt(end)]
		v := e.viewOf(e.sideOf(node))
		yield(v, showing{end: end, count: v.truth().cells[nodesCell]})
	}
}

// crossing is how far a standing's leeway has been carried over a gap, so that the next id need only go on from there.
type crossing struct {
	// reached is the end of the last epoch that it has taken in.
	reached time.Duration
	leeway
	// words holds, for each of the operator's, the answer at which it ended the standing's past.
	words []*standing
}

type crossingKey struct {
	from *standing
	// place is the same for nodes that no cut of the run divides.
	place uint64
}

// acrossGap is a standing's leeway after the true counts of a node's side, up to the last before a view's.
func (j *judge) acrossGap(parent *standing, v *view, node int) leeway {
	words := make([]*standing, len(j.words))
	for i, word := range j.words {
		words[i] = j.answerEndedBy(word, parent, v)
	}
	key := crossingKey{parent, placeOf(node, j.allCuts)}
	c, begun := j.crossings[key]
	// A gap of over longestGap is crossed from another start for each id.
	if !begun || !slices.Equal(c.words, words) || parent.end+j.step() < v.To-longestGap*j.Epoch {
		c = crossing{parent.end, j.leewayOf(parent, v), words}
	}
	j.countsBetween(node, c.reached, v.To, func(v *view, refused showing) { c.leeway = c.after(v, refused) })
	c.reached = v.To - j.step()
	j.crossings[key] = c
	return c.leeway
}

// remember keeps a graded epoch's true counts for later gaps, and lets go of what no gap can need.
func (j *judge) remember(e *epoch) {
	for _, s := range e.sides {
		v := e.viewOf(s)
		v.fits, v.rulings, v.heritage, v.lenient = nil, nil, nil, nil
	}
	j.recent[j.epochEndingAt(e.To)] = e
	delete(j.recent, j.epochEndingAt(e.To-longestGap*j.Epoch))
	maps.DeleteFunc(j.crossings, func(_ crossingKey, c crossing) bool { return c.reached < e.To-j.Epoch })
}

// fellFast reports whether a loss between two answers of a node's side was surely a fall within some epoch.
func (j *judge) fellFast(node int, last, now showing) bool {
	steps := float64((now.end - last.end + j.Epoch - 1) / j.Epoch)
	if isFall(last.count.low, last.count.low-(last.count.low-now.count.high)/steps) {
		return true
	}
	counts := []showing{last}
	j.countsBetween(node, last.end, now.end, func(_ *view, s showing) { counts = append(counts, s) })
	counts = append(counts, now)
	for i, to := range counts {
		for _, from := range counts[:i] {
			if to.end-from.end <= j.Epoch && isFall(min(from.count.low, last.count.low), max(to.count.high, now.count.high)) {
				return true
			}
		}
	}
	return false
}
