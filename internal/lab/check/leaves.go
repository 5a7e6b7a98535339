package check

import (
	"cmp"
	"slices"
	"time"
)

// deed is a polite leave, or an operator's word.
type deed struct {
	node int
	at   time.Duration
}

func (h *History) leavesBefore(at time.Duration) int {
	i, _ := slices.BinarySearchFunc(h.leaves, at, func(l deed, at time.Duration) int { return cmp.Compare(l.at, at) })
	return i
}

// Leave notes a polite leave.
func (h *History) Leave(node int, at time.Duration) {
	if h.life(node).running() {
		h.leaves = slices.Insert(h.leaves, h.leavesBefore(at), deed{node, at})
	}
	h.Stop(node, at)
}

// leftSince counts the routers that the view's side may take off the size of an earlier answer: each once, if that may have had it, and until it is back.
func (v *view) leftSince(end time.Duration) int {
	edge, left := widen(instant(end), v.edgeBlur()), map[int]bool{}
	for _, l := range v.leaves[v.leavesBefore(edge.From):] {
		if l.at >= v.To+v.Epoch/2 {
			break
		}
		if slices.ContainsFunc(v.nodes[l.node].runs, func(r run) bool { return touches(r.span, edge) }) && !v.isBack(l) {
			left[l.node] = true
		}
	}
	return len(left)
}

// isBack reports whether the view surely covers a router that left, with the disk that it had. Its word that it is back may take one id.
func (v *view) isBack(l deed) bool {
	v.truth()
	for _, r := range v.nodes[l.node].runs {
		switch {
		case r.From < l.at:
		case !r.ownDisk:
			return false
		case r.From <= v.To-3*v.Epoch/2 && r.To >= v.To+v.Epoch/2:
			return v.expected.in.has(l.node)
		}
	}
	return false
}
