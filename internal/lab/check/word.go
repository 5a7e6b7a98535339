package check

import (
	"slices"
	"time"
)

// AcceptLosses notes an operator's word.
func (h *History) AcceptLosses(node int, at time.Duration) { h.words = append(h.words, deed{node, at}) }

func (v *view) mayHaveHeard(word deed) bool {
	return word.at <= v.To+v.Epoch/2 && slices.Contains(slices.Collect(v.inTouch), word.node)
}

// forgiven starts a duty afresh from its last answer before each word that may have reached a view. Later losses still bind.
func (d duty) forgiven(v *view) duty {
	for _, word := range v.words {
		if !v.mayHaveHeard(word) {
			continue
		}
		// The past lacks the answers that a later one outweighs.
		given := word.at + v.edgeBlur()
		for len(d.past) > 0 && d.past[0].end <= given-v.Epoch/2 {
			d.past = d.past[1:]
		}
		d.falls = slices.DeleteFunc(slices.Clone(d.falls), func(f fall) bool { return f.before <= given-v.Epoch/2 })
		if d.shortSince <= given+v.Epoch {
			d.short = 0
		}
	}
	return d
}
