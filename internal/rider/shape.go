// Package rider is the arithmetic of one-off questions, which ride on a pass beside the standing ones.
//
// It has the steps of package tally, and keeps one small tally.Vector for each group that occurs. All that
// travels begins with the question's Shape, so a mixer handles a question that it has never heard of.
//
// Where the sets of routers are disjoint, their replies add up in a Sum instead. Either way the result is a Table.
package rider

import (
	"fmt"
	"math"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

// The limits of a question.
const (
	MaxRunning = 4
	MaxBy      = 2
	MaxColumns = 8
	MaxListed  = 50
	// MaxNamed strings of an open category get groups of their own.
	MaxNamed = 32
)

// Shape is what a mixer must know of a question. It holds no names and no filter.
type Shape struct {
	ID       uint32
	MinGroup int
	By       int
	Columns  []Column
}

// Column is what is asked of one number field. Figures that are not asked hold up no bound.
type Column struct {
	// Signed is set if values may be negative.
	Signed                   bool
	Mean, Variance, Min, Max bool
	Percentiles              []float64
	Trim                     float64
	Top, Bottom              int
}

func (s *Shape) encode() string {
	var w writer
	w.uint32(s.ID)
	w.uint(s.MinGroup)
	w.uint(s.By + (MaxBy+1)*len(s.Columns))
	for _, c := range s.Columns {
		ranked, listed := c.Trim > 0 || len(c.Percentiles) > 0, c.Top+c.Bottom > 0
		if w.flags(c.Signed, c.Mean, c.Variance, c.Min, c.Max, ranked, listed); ranked {
			w.uint(int(math.Round(100 * c.Trim)))
			w.uint(len(c.Percentiles))
			for _, p := range c.Percentiles {
				w.uint(int(math.Round(100 * p)))
			}
		}
		if listed {
			w.uint(c.Top)
			w.uint(c.Bottom)
		}
	}
	return string(w)
}

func readShape(r *reader) Shape {
	const whole = 100 * 100
	s := Shape{ID: r.uint32(), MinGroup: r.uint(math.MaxInt32)}
	sizes := r.uint((MaxBy+1)*MaxColumns + MaxBy)
	s.By, s.Columns = sizes%(MaxBy+1), make([]Column, sizes/(MaxBy+1))
	for i := range s.Columns {
		c := &s.Columns[i]
		var ranked, listed bool
		if r.flags(&c.Signed, &c.Mean, &c.Variance, &c.Min, &c.Max, &ranked, &listed); ranked {
			c.Trim = float64(r.uint(whole)) / 100
			for range r.uint(MaxColumns) {
				c.Percentiles = append(c.Percentiles, float64(r.uint(whole))/100)
			}
		}
		if listed {
			c.Top, c.Bottom = r.uint(MaxListed), r.uint(MaxListed)
		}
	}
	return s
}

// layout is a Shape, ready for use.
type layout struct {
	Shape
	encoded string
	// sums is the layout of one group, with a field for each column.
	sums     *tally.Layout
	rankings []ranking
}

func columnName(i int) string { return string(rune('a' + i)) }

func newLayout(s Shape) (*layout, error) {
	l := &layout{Shape: s, encoded: s.encode()}
	fields := make([]*mesh.Field, len(s.Columns))
	for i, c := range s.Columns {
		fields[i] = &mesh.Field{Name: columnName(i), Kind: mesh.KindNumber, Range: mesh.AnyNumber, Percentiles: c.Percentiles, Trim: c.Trim}
		if !c.Signed {
			fields[i].Range.Min = 0
		}
		l.rankings = append(l.rankings, c.rankings(i)...)
	}
	questions, err := mesh.NewQuestions(fields, nil)
	if err != nil {
		return nil, fmt.Errorf("a question's shape: %w", err)
	}
	l.sums = tally.NewLayout(questions)
	return l, nil
}

// maxLayouts is far more than the questions of four sides of a cut.
const maxLayouts = 32

// Layouts holds those that one turn at mixing has met. The zero value is ready.
type Layouts struct{ known []*layout }

// read returns the layout that a part begins with, or nil if the reader has gone bad.
func (ls *Layouts) read(r *reader) *layout {
	before := r.rest
	shape := readShape(r)
	if r.bad {
		return nil
	}
	for _, l := range ls.known {
		if l.encoded == before[:len(before)-len(r.rest)] {
			return l
		}
	}
	l, err := newLayout(shape)
	if !r.require(err == nil && len(ls.known) < maxLayouts) {
		return nil
	}
	ls.known = append(ls.known, l)
	return l
}
