package check

import (
	"fmt"
	"math"
	"slices"
)

// sum says that the nodes counted in some cells are different nodes, and are all counted in another.
type sum struct {
	whole int
	parts []int
}

func sumsOf(regions int) []sum {
	classes := sum{whole: categoryCell}
	all := []sum{{nodesCell, []int{categoryCell}}}
	for field := range numberFields {
		cells := binCells(field, regions)
		all = append(all, sum{nodesCell, []int{fieldCell + field}}, sum{fieldCell + field, cells})
		for region := range regions {
			all = append(all, sum{classCell(region), cells[region*bins:][:bins]})
		}
	}
	for region := range regions {
		classes.parts = append(classes.parts, classCell(region))
	}
	return append(all, classes)
}

// rest is what a census has in the whole and in no part.
func (s sum) rest(c census) float64 {
	rest := c.cells[s.whole]
	for _, part := range s.parts {
		rest -= c.cells[part]
	}
	return float64(rest)
}

// maxRounds is enough for a bound to travel from any cell to any other and back.
const maxRounds = 8

// given narrows the truth to the sets of nodes that an answer's own counts and fractions leave possible.
// If they leave none, it says which numbers contradict each other.
func (t *truth) given(figures []figure, regions []string) (narrowed *truth, contradiction string) {
	n := *t
	n.cells, n.ranges = slices.Clone(t.cells), nil
	narrow := func(cell int, to interval, by func() string) {
		const rounding = 1e-6
		was := n.cells[cell]
		if n.cells[cell] = was.within(interval{math.Ceil(to.low - rounding), math.Floor(to.high + rounding)}); n.cells[cell].empty() && contradiction == "" {
			contradiction = fmt.Sprintf("%s must be %v by %s, and %v by its other numbers", figures[cell].name(regions), to, by(), was)
		}
	}
	sums := sumsOf(len(regions))
	for round, before := 0, []interval(nil); round < maxRounds && contradiction == "" && !slices.Equal(before, n.cells); round++ {
		before = slices.Clone(n.cells)
		for _, f := range figures {
			name := func() string { return f.name(regions) }
			switch over := n.cells[categoryCell]; {
			case !f.Served:
			case f.measure == measureCell:
				narrow(f.index, interval{f.Low, f.High}, name)
			case f.measure == measureFraction:
				narrow(classCell(f.index), interval{f.Low * over.low, f.High * over.high}, name)
			}
		}
		for _, s := range sums {
			total := interval{s.rest(t.sure), s.rest(t.all)}
			for _, part := range s.parts {
				total = interval{total.low + n.cells[part].low, total.high + n.cells[part].high}
			}
			narrow(s.whole, total, func() string { return figures[s.parts[0]].name(regions) + " and its like" })
			for _, part := range s.parts {
				whole, own := n.cells[s.whole], n.cells[part]
				narrow(part, interval{whole.low - total.high + own.high, whole.high - total.low + own.low}, func() string { return figures[s.whole].name(regions) })
			}
		}
	}
	return &n, contradiction
}

// fit is how an answer's numbers agree with a view.
type fit struct {
	kind   Kind // empty if they do
	detail string
	// truth is that of a set of nodes that explains them all, unless weak is set: then they only agree with each other.
	truth  *truth
	weak   bool
	errors Errors
}

func (v *view) fit(a *Answer, figures []figure) fit {
	return v.fits.of(a, func() fit {
		f := v.findFit(a, figures)
		f.errors.note(figures, f.truth)
		return f
	})
}

func (v *view) findFit(a *Answer, figures []figure) fit {
	if m, missed := v.truth().firstMiss(figures); missed {
		return fit{kind: m.kind, truth: v.envelope, detail: fmt.Sprintf("%s is %v, but the truth is %v", m.name(v.Regions), m.Number, m.truth)}
	}
	if len(v.expected.choices) == 0 {
		return fit{truth: v.envelope}
	}
	t, contradiction := v.envelope.given(figures, v.Regions)
	if contradiction != "" {
		return fit{kind: KindInconsistent, truth: v.envelope, detail: contradiction}
	}
	if m, missed := t.firstMiss(figures); missed {
		return fit{kind: KindInconsistent, truth: t, detail: fmt.Sprintf("%s is %v, but by its counts the truth is %v", m.name(v.Regions), m.Number, m.truth)}
	}
	var proposed *truth
	if held := v.witnessOf(a); held != nil {
		var fits bool
		if proposed, fits = v.followWitness(held, figures); fits {
			return fit{truth: proposed}
		}
	}
	switch s, result := v.expected.findSubset(figures); {
	case result == subsetFound:
		return fit{truth: s.found}
	case proposed != nil:
		m, _ := proposed.firstMiss(figures)
		return fit{kind: KindInconsistent, truth: proposed, detail: fmt.Sprintf(
			"%s is %v, but with the blurred nodes that it holds the truth is %v, and no other set was found to fit", m.name(v.Regions), m.Number, m.truth)}
	case result == gaveUp:
		if !a.Baseline {
			if likely, fits := v.guessSet(figures); fits {
				return fit{truth: likely}
			}
		}
		return fit{truth: t, weak: true}
	default:
		return fit{kind: KindInconsistent, truth: t, detail: "no set of whole nodes gives all of its numbers"}
	}
}
