package check

import (
	"slices"
	"time"
)

// AcceptLosses notes an operator's word.
func (h *History) AcceptLosses(node int, at time.Duration) { h.words = append(h.words, deed{node, at}) }

func (h *History) gaveWord(node int) bool {
	return slices.ContainsFunc(h.words, func(word deed) bool { return word.node == node })
}

func (v *view) mayHaveHeard(word deed) bool {
	return word.at <= v.To+v.Epoch/2 && v.inTouchWith(word.node)
}

// thereFor counts the routers that a word surely does not cover: they had been within its router's reach for long enough to be known.
func (h *History) thereFor(word deed) float64 {
	return h.there.of(word, func() float64 { return h.countThere(word) })
}

func (h *History) countThere(word deed) (routers float64) {
	lately := span{From: word.at - h.shortAbsence(), To: word.at + h.edgeBlur()}
	var cuts []cut
	for i, c := range h.Cuts {
		if touches(c.Span, lately) {
			cuts = append(cuts, cut{Cut: &h.Cuts[i]})
		}
	}
	there := func(node int) bool {
		l := &h.nodes[node]
		return l.upThrough(lately) && !anyTouches(l.trouble().hampered, lately) && placeOf(node, cuts) == placeOf(word.node, cuts)
	}
	hears := !anyTouches(h.nodes[word.node].trouble().hampered, lately)
	for node := range h.nodes {
		if node == word.node || hears && there(node) {
			routers++
		}
	}
	return routers
}

// forgiven starts a duty afresh from its last answer before each word that may have reached a view, less the routers that had gone since. Later losses still bind.
func (d duty) forgiven(v *view) duty {
	for _, word := range v.words {
		if !v.mayHaveHeard(word) {
			continue
		}
		given := word.at + v.edgeBlur()
		if n := len(d.past); n > 0 && d.past[n-1].end <= given-v.Epoch/2 && v.To > given { // the side has refused since
			d.past = showings{d.past[n-1].carriedTo(given-v.Epoch/4, v.History)}
		}
		// The past lacks the answers that a later one outweighs.
		outdated := func(end, next time.Duration) bool {
			return end <= given-v.Epoch/2 || end <= given-v.step() && next <= given
		}
		for len(d.past) > 0 && outdated(d.past[0].end, d.past[1:].firstEnd()) {
			d.past = d.past[1:]
		}
		if len(d.past) > 0 && d.past[0].end <= given {
			d.past = slices.Clone(d.past)
			last, there := &d.past[0], v.thereFor(word)
			last.count.low = min(last.count.low, there)
			last.joining = min(last.joining, there-last.count.low)
		}
		d.falls = slices.DeleteFunc(slices.Clone(d.falls), func(f fall) bool { return outdated(f.before, f.seen) })
		if d.shortSince <= given+v.Epoch {
			d.short = 0
		}
	}
	return d
}

// carriedTo is what a side surely still takes its size for at a later end, if it has had no answer since.
func (s showing) carriedTo(end time.Duration, h *History) showing {
	left := h.leavesBefore(end) - h.leavesBefore(s.end-h.edgeBlur())
	s.end, s.count.low = end, max(s.count.low-float64(left), 0)
	return s
}

// leastUsual is the floor under a label's usual count, which a word may have lowered.
func (j *judge) leastUsual(l *labelLeeway, v *view) float64 {
	least := l.usual
	for _, word := range v.words {
		if word.at < l.since || !v.mayHaveHeard(word) {
			continue
		}
		least = min(least, v.thereFor(word))
		if answer := j.answerAt(word); answer != nil { // no answer has had those that came since
			least = min(least, answer.count.low)
		}
	}
	return least
}

// leewayOf is what a standing leaves to a view. Once a word has surely reached that, the side was no larger before than in the answer that the word's router served.
func (j *judge) leewayOf(parent *standing, v *view) leeway {
	l := parent.leeway
	for _, word := range j.words {
		answer := j.answerEndedBy(word, parent, v)
		if answer == nil {
			continue
		}
		before := func(s showing) bool { return s.end < answer.end }
		l.past = slices.Insert(slices.DeleteFunc(slices.Clone(l.past), before), 0, showing{end: answer.end - j.Epoch/2, count: answer.count})
		l.dips = slices.DeleteFunc(slices.Clone(l.dips), before)
		if l.label != nil {
			label := *l.label
			label.until = min(label.until, max(word.at, parent.end)+2*j.Epoch)
			l.label = &label
		}
	}
	return l
}

// answerEndedBy is the answer at which a word ends a standing's past, if it has surely reached a view.
func (j *judge) answerEndedBy(word deed, parent *standing, v *view) *standing {
	answer := j.answerAt(word)
	if answer == nil || parent.end > word.at+j.Epoch || parent != answer && !parent.supersedes(answer) || !v.surelyHeard(word) {
		return nil
	}
	return answer
}

// begunByWord is the size from which a word amid refusals starts the recent most. That is older than the first answer to show it, as in duty.forgiven.
func (v *view) begunByWord(last, now showing) leeway {
	refused := now.end - v.Epoch/2
	amid := func(word deed) bool {
		return last.end+v.Epoch/2 <= word.at && word.at < now.end && v.mayHaveHeard(word)
	}
	if !slices.ContainsFunc(v.words, amid) {
		return leeway{}
	}
	return leeway{past: showings{{end: refused, count: now.count}}}
}

func (v *view) surelyHeard(word deed) bool {
	v.truth()
	return word.at < v.To-v.blur && v.expected.in.has(word.node) && !v.lostIn(word.node, span{From: word.at, To: v.To + v.Epoch/2})
}

// answerAt is the unexpired answer that a word's router held, if any.
func (j *judge) answerAt(word deed) *standing {
	for _, s := range slices.Backward(j.servings[word.node]) {
		if s.at < word.at && s.standing != nil && word.at < s.standing.end+j.Epoch-j.edgeBlur() && j.nodes[word.node].upThrough(span{From: s.at, To: word.at}) {
			return s.standing
		}
	}
	return nil
}
