package check

import (
	"cmp"
	"slices"
)

// A node in a blur is wholly in or wholly out, so one set of nodes must explain every number of an
// answer. The search for it is exponential; past these limits it gives up.
const (
	maxChoices     = 512
	maxSearchSteps = 50_000
	stepsPerTry    = 30 // what comparing a whole set with the answer costs
)

// searchResult says whether some set of nodes explains an answer.
type searchResult uint8

const (
	noSubset searchResult = iota
	subsetFound
	gaveUp
)

// leftOut is the pick of a node that does not count.
const leftOut = -1

// search walks the choices depth first, pruning by the answer's counts.
type search struct {
	*expectation
	figures []figure
	// cells counts the nodes picked so far, and spare those that could still be added.
	cells, spare []int
	picks        []int // by choice: the number of a record, or leftOut
	steps        int
	found        *truth
}

// findSubset looks for a way to settle the blurs that fits every figure.
func (x *expectation) findSubset(figures []figure) (*search, searchResult) {
	if len(x.choices) > maxChoices {
		return nil, gaveUp
	}
	// Nodes that share cells are settled together, so that a wrong pick is soon taken back.
	slices.SortStableFunc(x.choices, func(a, b choice) int {
		first, second := a.records[0], b.records[0]
		return cmp.Or(cmp.Compare(first.Region, second.Region), cmp.Compare(first.UplinkMbps, second.UplinkMbps))
	})
	s := &search{
		expectation: x, figures: figures, picks: make([]int, len(x.choices)),
		cells: x.sure.clone().cells, spare: make([]int, len(x.sure.cells)),
	}
	for _, c := range x.choices {
		s.countSpare(c, 1)
	}
	return s, s.settle(0)
}

func (s *search) countSpare(c choice, by int) {
	for _, r := range c.records {
		shift(s.spare, cellsOf(r.Record, make([]int, 0, 8)), by)
	}
}

func shift(counts, cells []int, by int) {
	for _, cell := range cells {
		counts[cell] += by
	}
}

func (s *search) settle(next int) searchResult {
	if s.steps++; s.steps > maxSearchSteps {
		return gaveUp
	}
	if next == len(s.choices) {
		return s.tryPicks()
	}
	c := s.choices[next]
	s.countSpare(c, -1)
	defer s.countSpare(c, 1)
	for pick := len(c.records) - 1; pick >= 0 || pick == leftOut && c.optional; pick-- {
		if result := s.tryPick(next, pick); result != noSubset {
			return result
		}
	}
	return noSubset
}

func (s *search) tryPick(next, pick int) searchResult {
	c := s.choices[next]
	s.picks[next] = pick
	if pick != leftOut {
		cells := cellsOf(c.records[pick].Record, make([]int, 0, 8))
		shift(s.cells, cells, 1)
		defer shift(s.cells, cells, -1)
	}
	for _, r := range c.records {
		for _, cell := range cellsOf(r.Record, make([]int, 0, 8)) {
			if f := s.figures[cell]; f.Served && (float64(s.cells[cell]) > f.High || float64(s.cells[cell]+s.spare[cell]) < f.Low) {
				return noSubset
			}
		}
	}
	return s.settle(next + 1)
}

func (s *search) tryPicks() searchResult {
	s.steps += stepsPerTry
	if s.found = s.truthOf(s.picks); !s.found.fits(s.figures) {
		return noSubset
	}
	return subsetFound
}

// truthOf is the one true answer if the blurs fell as picked.
func (x *expectation) truthOf(picks []int) *truth {
	picked := x.sure.clone()
	for i, pick := range picks {
		if pick != leftOut {
			picked.add(x.choices[i].records[pick].Record)
		}
	}
	return exactly(picked)
}
