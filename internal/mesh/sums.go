package mesh

import (
	"slices"
	"sort"
)

// Sum is one table of sums that a mesh must keep to answer its questions.
// It has a row for each value of By, or a single row if By is nil.
type Sum struct {
	Kind  SumKind
	Field *Field
	By    *Field
	Edges Edges  // for SumBins of a number
	With  *Field // for SumPair; its name follows Field's
	Model *Model // for SumScore
	// Sparse is set if only the filled numbers count against MaxNumbers. Rows that do not fit are then left out.
	Sparse bool
}

// SumKind says what a row of a Sum holds.
type SumKind uint8

// The kinds of sum.
const (
	SumMoments     SumKind = iota // one cell of moments: the sums of 1, x and x²
	SumPlausible                  // the same, of the values within the plausible range
	SumPair                       // two such cells, over the records that have both fields, and the sum of their products
	SumBins                       // a count for each of the field's bins
	SumImplausible                // one count, of values outside the plausible range
	SumScore                      // two counts, of the routers on which a model was wrong and right
	SumSketch                     // a count for each of the logarithmic buckets that hold a value; always Sparse
)

// UsualBuckets is how many of a sketch's buckets are filled by values that span six powers of ten.
const UsualBuckets = 320

// HoldsMoments reports whether the cells hold moments rather than counts.
func (k SumKind) HoldsMoments() bool { return k < SumBins }

// PairSum returns the table that holds the correlation of two number fields, given in either order.
func PairSum(a, b *Field) Sum {
	if a.Name > b.Name {
		a, b = b, a
	}
	return Sum{Kind: SumPair, Field: a, With: b}
}

// Rows returns the number of rows.
func (s Sum) Rows() int {
	if s.By == nil {
		return 1
	}
	return len(s.By.Values)
}

// Columns returns the number of cells in a row. A sketch has no fixed ones.
func (s Sum) Columns() int {
	switch s.Kind {
	case SumBins:
		return s.Field.Bins(s.Edges)
	case SumPair, SumScore:
		return 2
	case SumSketch:
		return 0
	default:
		return 1
	}
}

// Equal reports whether two sums of the same Questions hold the same thing.
func (s Sum) Equal(t Sum) bool {
	return s.Kind == t.Kind && s.Field == t.Field && s.By == t.By && s.With == t.With && s.Model == t.Model && slices.Equal(s.Edges, t.Edges)
}

// Sums lists what the questions need summed, moments first. A table that two questions need is listed once:
// a model's class counts are its category's counts, and its feature counts can double as histograms.
func (q *Questions) Sums() []Sum {
	var sums []Sum
	need := func(s Sum) {
		if !slices.ContainsFunc(sums, s.Equal) {
			sums = append(sums, s)
		}
	}
	for _, f := range q.Fields {
		for _, s := range f.sums(nil) {
			need(s)
		}
		for _, by := range f.By {
			for _, s := range f.sums(q.Field(by)) {
				need(s)
			}
		}
		for _, with := range f.Correlate {
			need(PairSum(f, q.Field(with)))
		}
	}
	var features []Sum
	for _, m := range q.Models {
		for _, feature := range m.Features {
			features = append(features, q.FeatureSum(m, feature))
			need(q.FeatureSum(m, feature))
		}
		if m.Scored {
			need(q.ScoreSum(m))
		}
	}
	if size := q.sizeOf(sums); size.declared > MaxNumbers || size.sketches > 0 {
		for i, s := range sums { // a model needs all of its rows
			sums[i].Sparse = s.Kind == SumSketch || s.By != nil && !slices.ContainsFunc(features, s.Equal)
		}
	}
	sort.SliceStable(sums, func(i, j int) bool { return sums[i].Kind < sums[j].Kind })
	return sums
}

// ScoreSum returns the table that holds a scored model's outcomes.
func (q *Questions) ScoreSum(m *Model) Sum {
	return Sum{Kind: SumScore, Field: q.Field(m.Class), Model: m}
}

// FeatureSum returns the table that holds a model's counts for one feature.
func (q *Questions) FeatureSum(m *Model, feature Feature) Sum {
	return Sum{Kind: SumBins, Field: q.Field(feature.Field), By: q.Field(m.Class), Edges: feature.Edges}
}

func (f *Field) sums(by *Field) []Sum {
	if f.Kind == KindCategory {
		return []Sum{{Kind: SumBins, Field: f, By: by}}
	}
	sums := []Sum{{Kind: SumMoments, Field: f, By: by}}
	if len(f.Histogram) > 0 {
		sums = append(sums, Sum{Kind: SumBins, Field: f, By: by, Edges: f.Histogram})
	}
	if f.Plausible != nil {
		sums = append(sums, Sum{Kind: SumImplausible, Field: f, By: by}, Sum{Kind: SumPlausible, Field: f, By: by})
	}
	if f.Trim > 0 || len(f.SketchedPercentiles()) > 0 {
		sums = append(sums, Sum{Kind: SumSketch, Field: f, By: by})
	}
	return sums
}

// SketchedPercentiles returns the percentiles that are not read from a histogram.
func (f *Field) SketchedPercentiles() []float64 {
	if len(f.Histogram) > 0 {
		return nil
	}
	return f.Percentiles
}

// NumbersPerCell returns what a cell counts against the limits.
// Plausible means count nothing, so that every file within the limit in an earlier release still is.
func (k SumKind) NumbersPerCell() int {
	switch k {
	case SumMoments, SumPair:
		return 3
	case SumPlausible:
		return 0
	default:
		return 1
	}
}

// numbersPerProduct allows for a regression's sums, which travel unrounded.
const numbersPerProduct = 2

// size counts the numbers that some sums have room for, those of them that are not sparse, and the rows of sketches.
type size struct{ declared, dense, sketches int64 }

func (q *Questions) sizeOf(sums []Sum) size {
	total := size{declared: 1} // the count of nodes
	for _, r := range q.Regressions {
		total.declared += int64(r.Products()) * numbersPerProduct
	}
	total.dense = total.declared
	for _, s := range sums {
		numbers := int64(s.Rows()) * int64(s.Columns()) * int64(s.Kind.NumbersPerCell())
		switch s.Kind {
		case SumPair:
			numbers++
		case SumSketch:
			total.sketches += int64(s.Rows())
		default:
		}
		if total.declared += numbers; !s.Sparse {
			total.dense += numbers
		}
	}
	return total
}

// Demand returns the numbers that a large mesh would fill: three for each mean, seven for each correlation,
// one for each count and UsualBuckets for each sketch.
func (q *Questions) Demand() int64 {
	size := q.sizeOf(q.Sums())
	return size.declared + UsualBuckets*size.sketches
}

// Numbers returns the part of Demand that a mesh keeps.
func (q *Questions) Numbers() int64 { return min(q.Demand(), MaxNumbers) }

// SparseRoom returns how many numbers the sparse sums may fill.
func (q *Questions) SparseRoom() int { return MaxNumbers - int(q.sizeOf(q.Sums()).dense) }
