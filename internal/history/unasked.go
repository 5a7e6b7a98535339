package history

import "slices"

// unasked lists the counts and figures that earlier points have and the present questions lack. They are
// kept since the questions may come back: after a wrong clock, or a revision made in error. Meanwhile the counts are not served.
type unasked layout

// pad gives a new point the shape of the earlier ones.
func (u unasked) pad(p point) point {
	p.Counts = append(p.Counts, make([]count, len(u.columns))...)
	p.Figures = append(p.Figures, make(figures, figureBytes*len(u.measures))...)
	return p
}

// arrange puts first in each point what the present questions ask.
func (h *History) arrange(columns []column, measures []measure) {
	if slices.Equal(columns, h.columns) && slices.Equal(measures, h.measures) {
		return
	}
	oldColumns, oldMeasures := slices.Concat(h.columns, h.unasked.columns), slices.Concat(h.measures, h.unasked.measures)
	h.columns, h.measures = columns, measures
	h.unasked = unasked{
		leftOver(oldColumns, columns, maxColumns, h.month.points, func(p point, i int) bool { return p.Counts[i] != count{} }),
		leftOver(oldMeasures, measures, maxMeasures, h.month.points, func(p point, i int) bool { return figure(p.Figures[i*figureBytes:]) != figure{} }),
	}
	columns, measures = slices.Concat(columns, h.unasked.columns), slices.Concat(measures, h.unasked.measures)
	for _, s := range []*series{&h.hour, &h.day, &h.month} {
		for i, p := range s.points {
			s.points[i] = p.rearranged(layout{oldColumns, oldMeasures}, layout{columns, measures})
		}
	}
}

// layout says what a point's counts and figures are of.
type layout struct {
	columns  []column
	measures []measure
}

func (p point) rearranged(from, to layout) point {
	p.Counts, p.Figures = rearrange(p.Counts, from.columns, to.columns), p.Figures.rearranged(from.measures, to.measures)
	return p
}

// leftOver lists up to most of old that are not asked, and that some point has a number for.
func leftOver[T comparable](old, asked []T, most int, points []point, has func(p point, i int) bool) (left []T) {
	for i, item := range old {
		if len(left) < most && !slices.Contains(asked, item) && slices.ContainsFunc(points, func(p point) bool { return has(p, i) }) {
			left = append(left, item)
		}
	}
	return left
}
