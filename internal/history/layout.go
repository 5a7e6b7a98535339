package history

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// layout says what a point's counts and figures are of. Each point keeps that of its own questions, so no revision takes anything from it.
// A layout is shared, and never changed.
type layout struct {
	Columns  []column  `json:"columns,omitempty"`
	Measures []measure `json:"measures,omitempty"`
}

// orFor is l if it suits some questions, and otherwise a new one.
func (l *layout) orFor(q *mesh.Questions) *layout {
	if next := (layout{columnsOf(q), measuresOf(q)}); !slices.Equal(l.Columns, next.Columns) || !slices.Equal(l.Measures, next.Measures) {
		return &next
	}
	return l
}

func (l *layout) fits(counts []count, f figures, e extents) bool {
	return len(counts) == len(l.Columns) && len(f) == figureBytes*len(l.Measures) && (len(e) == 0 || len(e) == len(l.means()))
}

func (p point) rearranged(to *layout) point {
	if p.of != to {
		p.Extents = p.Extents.rearranged(p.of, to)
		p.Counts, p.Figures, p.of = rearrange(p.Counts, p.of.Columns, to.Columns), p.Figures.rearranged(p.of.Measures, to.Measures), to
	}
	return p
}

func (p point) hasNumbersOf(q point) bool {
	return slices.Equal(p.Counts, q.Counts) && slices.Equal(p.Figures, q.Figures) && slices.Equal(p.Extents, q.Extents)
}

// former holds the saved numbers of the points of one earlier layout.
type former struct {
	layout
	Points []formerPoint `json:"points"`
}

type formerPoint struct {
	End     time.Time `json:"end"`
	Counts  []count   `json:"counts,omitempty"`
	Figures figures   `json:"figures,omitempty"`
	Extents extents   `json:"extents,omitempty"`
}

// flatten gives all points one layout, which is all that earlier programs read. Those that lose a number by it are also in earlier.
func flatten(points []point, to *layout) (flat []point, earlier []former) {
	var layouts []*layout
	for _, p := range points {
		moved := p.rearranged(to)
		if !moved.rearranged(p.of).hasNumbersOf(p) {
			if !slices.Contains(layouts, p.of) {
				layouts, earlier = append(layouts, p.of), append(earlier, former{layout: *p.of})
			}
			group := &earlier[slices.Index(layouts, p.of)]
			group.Points = append(group.Points, formerPoint{p.End, p.Counts, p.Figures, p.Extents})
		}
		moved.of = nil
		flat = append(flat, moved)
	}
	return flat, earlier
}

// restored gives a saved point its own layout and numbers back, if they are among the earlier ones.
func (p point) restored(earlier []former) point {
	for i := range earlier {
		for _, own := range earlier[i].Points {
			if own.End.Equal(p.End) && earlier[i].fits(own.Counts, own.Figures, own.Extents) {
				p.Counts, p.Figures, p.Extents, p.of = own.Counts, own.Figures, own.Extents, &earlier[i].layout
			}
		}
	}
	return p
}
