package check

import (
	"math/bits"
	"slices"
)

// listedNodes is the most that a nodeSet keeps as a list. In a large mesh thousands of routers answer for themselves alone.
const listedNodes = 256

// nodeSet is a list while it is small, and then a bit for each node.
type nodeSet struct {
	list  []int32
	words []uint64
}

func (s *nodeSet) add(node int) {
	switch {
	case s.has(node):
	case s.words == nil && len(s.list) < listedNodes:
		s.list = append(s.list, int32(node))
	default:
		for _, n := range append(s.list, int32(node)) {
			if lacking := int(n/64) + 1 - len(s.words); lacking > 0 {
				s.words = append(s.words, make([]uint64, lacking)...)
			}
			s.words[n/64] |= 1 << (n % 64)
		}
		s.list = nil
	}
}

func (s *nodeSet) has(node int) bool {
	return node/64 < len(s.words) && s.words[node/64]>>(node%64)&1 == 1 || slices.Contains(s.list, int32(node))
}

// equals reports whether two sets were made alike.
func (s *nodeSet) equals(other *nodeSet) bool {
	return s == other || slices.Equal(s.list, other.list) && slices.Equal(s.words, other.words)
}

func (s *nodeSet) any(matches func(node int) bool) bool {
	for node := range s.all {
		if matches(node) {
			return true
		}
	}
	return false
}

func (s *nodeSet) all(yield func(node int) bool) {
	for _, node := range s.list {
		if !yield(int(node)) {
			return
		}
	}
	for i, word := range s.words {
		for ; word != 0; word &= word - 1 {
			if !yield(64*i + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}
