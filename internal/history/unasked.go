package history

import "slices"

// unasked lists the counts and figures that earlier points have and the present questions lack. They are
// served for the points that have them, and the questions may come back: after a wrong clock, or a revision made in error.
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
	old, points := h.layout(), slices.Concat(h.hour.points, h.day.points, h.month.points)
	h.columns, h.measures = columns, measures
	h.unasked = unasked{
		leftOver(old.columns, columns, maxColumns, points, func(p point, i int) bool { return p.Counts[i] != count{} }),
		leftOver(old.measures, measures, maxMeasures, points, func(p point, i int) bool { return figure(p.Figures[i*figureBytes:]) != figure{} }),
	}
	now := h.layout()
	for _, s := range []*series{&h.hour, &h.day, &h.month} {
		for i, p := range s.points {
			s.points[i] = p.rearranged(old, now)
		}
	}
}

// layout says what a point's counts and figures are of.
type layout struct {
	columns  []column
	measures []measure
}

func (h *History) layout() layout {
	return layout{slices.Concat(h.columns, h.unasked.columns), slices.Concat(h.measures, h.unasked.measures)}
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
