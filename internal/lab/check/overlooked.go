package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A router that had to be in, and is neither counted nor doubted, makes a wrong answer only if the result is served.
// Most such results are refused for another router's doubt, so the refused ones are looked at too.

// bound is what the mixers say of a result's bound.
type bound struct {
	// covered are the nodes that it answers for, whether or not the result holds them.
	covered nodeSet
	// sealed is set once a mixer has found it finite. sealer was the first, at sealedAt.
	sealed   bool
	sealer   int
	sealedAt time.Duration
}

func (h *History) boundOf(epoch int64, side string) *bound {
	if h.bounds == nil {
		h.bounds = map[int64]map[string]*bound{}
	}
	if h.bounds[epoch] == nil {
		h.bounds[epoch] = map[string]*bound{}
	}
	if h.bounds[epoch][side] == nil {
		h.bounds[epoch][side] = &bound{}
	}
	return h.bounds[epoch][side]
}

// NoteCovered adds nodes that a result's bound answers for: those in doubt, and those whose records an executor keeps.
func (h *History) NoteCovered(epoch int64, side string, nodes []int) {
	b := h.boundOf(epoch, side)
	for _, node := range nodes {
		b.covered.add(node)
	}
}

// NoteSealed says that a node has put a finite bound on a result.
func (h *History) NoteSealed(epoch int64, side string, node int, at time.Duration) {
	if b := h.boundOf(epoch, side); !b.sealed || cmp.Or(cmp.Compare(at, b.sealedAt), cmp.Compare(node, b.sealer)) < 0 {
		b.sealed, b.sealer, b.sealedAt = true, node, at
	}
}

// findOverlooked reports each sealed result of an epoch that overlooks a router, from whichever view its sealer may take.
func (j *judge) findOverlooked(e *epoch, id int64) {
	for _, side := range slices.Sorted(maps.Keys(j.bounds[id])) {
		b := j.bounds[id][side]
		if !b.sealed {
			continue
		}
		var fewest []int
		for i, v := range e.viewsFor(b.sealer, b.sealedAt) {
			if nodes := v.overlooked(cmp.Or(j.held[resultName{id, side}], &nodeSet{}), &b.covered); i == 0 || len(nodes) < len(fewest) {
				fewest = nodes
			}
		}
		if len(fewest) > 0 {
			detail := fmt.Sprintf("%s is neither counted nor doubted in what node %d sealed at %.3f", j.describe(fewest[0], e.window), b.sealer, j.lengths(b.sealedAt))
			j.report.Overlooked = append(j.report.Overlooked, Finding{KindOverlooked, id, j.lengths(e.To), fewest[0], len(fewest), detail})
		}
	}
}

// mostOverlooked are listed. Thousands of routers of a large mesh answer for themselves alone, and each is first held to the whole.
const mostOverlooked = 100

func (v *view) overlooked(held, covered *nodeSet) (nodes []int) {
	v.truth()
	for node := range v.expected.in.all {
		if !held.has(node) && !covered.has(node) {
			if nodes = append(nodes, node); len(nodes) == mostOverlooked {
				return nodes
			}
		}
	}
	if len(nodes) > 0 && v.outvoted() {
		return nil // its ids date nothing
	}
	return nodes
}
