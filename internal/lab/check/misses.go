package check

import (
	"cmp"
	"slices"
)

// misses is the spread of the answers' errors.
type misses struct {
	groups []groupError
	nodes  int
}

type groupError struct {
	size  float64
	nodes int
}

func (m *misses) add(e Errors, nodes int) {
	m.groups, m.nodes = append(m.groups, groupError{max(e.Count, e.Mean, e.Fraction), nodes}), m.nodes+nodes
}

// quantile is the error that a share of the answers stay within.
func (m *misses) quantile(share float64) float64 {
	slices.SortFunc(m.groups, func(a, b groupError) int { return cmp.Compare(a.size, b.size) })
	below := 0
	for _, g := range m.groups {
		if below += g.nodes; float64(below) >= share*float64(m.nodes) {
			return g.size
		}
	}
	return 0
}
