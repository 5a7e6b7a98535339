package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// Vector is a weighted sum of records. Its slots may be fractions, and may be negative.
type Vector struct {
	layout      *Layout
	weight      float64
	joining     float64 // routers that are in no other slot
	moments     []moments
	counts      []float64 // the cell at index i is counts[i-layout.moments]
	sketches    []sketch
	regressions []triangle
	// shed is the most sparse rows that any half which touched the vector has left out.
	shed int
}

// moments holds the sums of 1, x and x² over some values.
type moments struct {
	n, sum, squares wide
	// products is the sum of x·y, in the second cell of a pair. Elsewhere it is 0.
	products float64
	mark     mark
}

// momentsOf returns the moments of n values with this mean and variance.
func momentsOf(n, mean, variance float64, m mark) moments {
	count := wide{high: n}
	sum := count.times(mean)
	return moments{n: count, sum: sum, squares: sum.times(mean).plus(count.times(variance)), mark: m}
}

func (m *moments) add(o moments, sign float64) {
	m.n = m.n.plus(o.n.signed(sign))
	m.sum = m.sum.plus(o.sum.signed(sign))
	m.squares = m.squares.plus(o.squares.signed(sign))
	m.products += sign * o.products
	m.mark = m.mark.join(o.mark)
}

func (m *moments) addValue(x float64) { m.add(momentsOf(1, x, 0, mark{kind: markEqual, value: x}), 1) }

// meanAndVariance may return anything, NaN too, as signed sums need not describe any values.
func (m *moments) meanAndVariance() (mean, variance float64) {
	if m.mark.kind != markMixed {
		return m.mark.value, 0
	}
	n := m.n.value()
	mean = m.sum.value() / n
	_, d2 := m.about(mean)
	return mean, d2 / n
}

// about returns the sums of x - centre and of its square.
func (m *moments) about(centre float64) (d1, d2 float64) {
	off := m.sum.plus(m.n.times(-centre))
	return off.value(), m.squares.plus(m.sum.plus(off).times(-centre)).value()
}

// describesValues reports whether the sums can travel as a mean and a variance without cancelling each other.
func (m *moments) describesValues() bool {
	mean, variance := m.meanAndVariance()
	return variance >= 0 && variance <= mostMean*mostMean && math.Abs(mean) <= mostMean
}

// NewVector returns a vector that holds nothing.
func (l *Layout) NewVector() *Vector {
	v := &Vector{layout: l, moments: make([]moments, l.moments), counts: make([]float64, l.cells-l.moments), sketches: make([]sketch, l.sketchRows)}
	for _, r := range l.regressions {
		v.regressions = append(v.regressions, make(triangle, r.Products()))
	}
	return v
}

// Reset empties the vector.
func (v *Vector) Reset() {
	v.weight, v.joining, v.shed = 0, 0, 0
	clear(v.moments)
	clear(v.counts)
	for _, sums := range v.regressions {
		clear(sums)
	}
	for i := range v.sketches {
		v.sketches[i].reset()
	}
}

// Weight returns how many records the vector holds.
func (v *Vector) Weight() float64 { return v.weight }

// Joining returns how many routers it holds that have no record.
func (v *Vector) Joining() float64 { return v.joining }

// AddEntry adds one record. An entry that CheckEntry refuses adds nothing.
func (v *Vector) AddEntry(e Entry) {
	if e.Joining() {
		v.joining++
		return
	}
	var few [usualFields]reading
	l := v.layout
	readings, ok := l.readEntry(e, few[:0])
	if !ok {
		return
	}
	v.weight++
	for i := range l.tables {
		t := &l.tables[i]
		switch index, ok := t.cellOf(readings); {
		case !ok:
		case t.Kind == mesh.SumPair:
			x, y := readings[t.field].x, readings[t.with].x
			v.moments[index].addValue(x)
			v.moments[index+1].addValue(y)
			v.moments[index+1].products += x * y
		case index < l.moments:
			v.moments[index].addValue(readings[t.field].x)
		default:
			v.counts[index-l.moments]++
		}
	}
	for i, r := range l.regressions {
		r.addTo(v.regressions[i], readings)
	}
	for i := range l.sketches {
		t := &l.sketches[i]
		if row, ok := t.rowOf(readings); ok && readings[t.field].present {
			v.sketches[t.start+row].addValue(readings[t.field].x)
		}
	}
}

// AddVector adds a vector of the same layout.
func (v *Vector) AddVector(o *Vector) {
	v.weight += o.weight
	v.joining += o.joining
	for i, m := range o.moments {
		v.moments[i].add(m, 1)
	}
	for i, n := range o.counts {
		v.counts[i] += n
	}
	for i, s := range o.sketches {
		v.sketches[i].add(s, 1)
	}
	for i, sums := range o.regressions {
		for j, sum := range sums {
			v.regressions[i][j] += sum
		}
	}
	v.shed = max(v.shed, o.shed)
}

// Estimate is a vector's sum of one number field, and the weight of the records that have the field.
// Value divided by Weight estimates the field's mean.
type Estimate struct {
	Name          string
	Value, Weight float64
}

// Estimates returns an estimate for each number field, in the order of their names.
func (v *Vector) Estimates() []Estimate {
	return v.layout.estimates(func(cell int) (value, weight float64) {
		return v.moments[cell].sum.value(), v.moments[cell].n.value()
	})
}

func (l *Layout) estimates(of func(cell int) (value, weight float64)) (estimates []Estimate) {
	for i := range l.momentTables {
		if t := &l.tables[i]; t.Kind == mesh.SumMoments && t.By == nil {
			value, weight := of(t.start)
			estimates = append(estimates, Estimate{t.Field.Name, value, weight})
		}
	}
	return estimates
}

// countTables returns the tables that hold counts.
func (l *Layout) countTables() []table { return l.tables[l.momentTables:] }

// slots returns the part of a vector's or a candidate's counts that belongs to the table.
func (l *Layout) slots(counts []float64, t *table) []float64 {
	return counts[t.start-l.moments : t.end()-l.moments]
}
