package tally

import (
	"tidepool.example/tidepool/internal/mesh"
)

// Sum describes a set of entries. Its counts are exact. It is not safe for concurrent use, unless it is only read.
type Sum struct {
	layout         *Layout
	count, joining uint32
	undated        Undated
	spreads        []spread
	counts         []uint32 // the cell at index i is counts[i-layout.moments]
	sketches       []sketch
	regressions    []triangle
	// shed is the most sparse rows that any part has left out on the wire.
	shed int
	// roundings is the most times that any value was rounded, but for the one rounding that the sum itself gets.
	roundings uint32
	// parsed is set from then until more is added.
	parsed bool
}

// NewSum returns a sum of no entries.
func (l *Layout) NewSum() *Sum {
	s := &Sum{layout: l, spreads: make([]spread, l.moments), counts: make([]uint32, l.cells-l.moments), sketches: make([]sketch, l.sketchRows)}
	for _, r := range l.regressions {
		s.regressions = append(s.regressions, make(triangle, r.Products()))
	}
	return s
}

// Reset empties the sum.
func (s *Sum) Reset() {
	*s = Sum{layout: s.layout, spreads: s.spreads, counts: s.counts, sketches: s.sketches, regressions: s.regressions}
	clear(s.spreads)
	clear(s.counts)
	for _, sums := range s.regressions {
		clear(sums)
	}
	for i := range s.sketches {
		s.sketches[i].reset()
	}
}

// Clone returns a sum that has the same bytes, and shares no memory.
func (s *Sum) Clone() *Sum {
	clone := s.layout.NewSum()
	clone.Merge(s)
	return clone
}

// Count returns how many records the sum holds.
func (s *Sum) Count() uint32 { return s.count }

// Joining returns how many routers it holds that have no record.
func (s *Sum) Joining() uint32 { return s.joining }

// Empty reports whether it holds no router.
func (s *Sum) Empty() bool { return s.count == 0 && s.joining == 0 && s.undated == Undated{} }

// Add adds one entry. One that CheckEntry refuses adds nothing.
func (s *Sum) Add(e Entry) {
	if e.Joining() {
		s.joining++
		return
	}
	var few [usualFields]reading
	l := s.layout
	readings, ok := l.readEntry(e, few[:0])
	if !ok {
		return
	}
	if s.count++; s.parsed {
		s.roundings, s.parsed = s.roundings+1, false
	}
	for i := range l.tables {
		t := &l.tables[i]
		switch index, ok := t.cellOf(readings); {
		case !ok:
		case t.Kind == mesh.SumPair:
			s.pair(t).merge(&pair{spreadOf(readings[t.field].x), spreadOf(readings[t.with].x)})
		case index < l.moments:
			s.spreads[index].merge(new(spreadOf(readings[t.field].x)))
		default:
			s.counts[index-l.moments]++
		}
	}
	for i, r := range l.regressions {
		r.addTo(s.regressions[i], readings)
	}
	for i := range l.sketches {
		t := &l.sketches[i]
		if row, ok := t.rowOf(readings); ok && readings[t.field].present {
			s.sketches[t.start+row].addValue(readings[t.field].x)
		}
	}
}

// AddUndated notes one router whose values of some fields, given by their mesh.FieldBit, wait for the time.
func (s *Sum) AddUndated(fields uint64) {
	if fields != 0 {
		s.undated.Fields |= fields
		s.undated.Routers++
	}
}

// Merge adds a sum of other entries, of the same layout. It takes both as they would come off the wire,
// so two keepers that swap their sums get the same bytes.
func (s *Sum) Merge(o *Sum) {
	s.joining += o.joining
	s.undated.Fields |= o.undated.Fields
	s.undated.Routers += o.undated.Routers
	if o.count == 0 {
		return
	}
	if s.count == 0 {
		s.roundings, s.parsed = o.roundings, o.parsed
		copy(s.spreads, o.spreads)
	} else {
		s.roundings, s.parsed = min(max(s.roundings, o.roundings)+1, mostRoundings), false
		s.mergeSpreads(o)
	}
	s.count, s.shed = s.count+o.count, max(s.shed, o.shed)
	for i, n := range o.counts {
		s.counts[i] += n
	}
	for i, other := range o.sketches {
		s.sketches[i].add(other, 1)
	}
	for i, sums := range o.regressions {
		for j, sum := range sums {
			s.regressions[i][j] += sum
		}
	}
}

// mostRoundings leaves no mean or variance bounded, so more need not be counted.
const mostRoundings = 1 << spreadPrecision

func (s *Sum) mergeSpreads(o *Sum) {
	for i := range s.layout.momentTables {
		t := &s.layout.tables[i]
		if t.Kind == mesh.SumPair {
			*s.pair(t) = pair{s.rounded(t, t.start), s.rounded(t, t.start+1)}
			s.pair(t).merge(&pair{o.rounded(t, t.start), o.rounded(t, t.start+1)})
			continue
		}
		for cell := t.start; cell < t.end(); cell++ {
			s.spreads[cell] = s.rounded(t, cell)
			s.spreads[cell].merge(new(o.rounded(t, cell)))
		}
	}
}

func (s *Sum) rounded(t *table, cell int) spread { return s.spreads[cell].rounded(t.limits(cell)) }

func (s *Sum) pair(t *table) *pair { return (*pair)(s.spreads[t.start:]) }

// row returns one row of a table of counts.
func (s *Sum) row(t *table, row int) []uint32 {
	return s.counts[t.start-s.layout.moments+row*t.columns:][:t.columns]
}

// toShed returns how many rows the sum leaves out on the wire.
func (s *Sum) toShed() int {
	return s.layout.toShed(s.shed, func(t *table, row int) int {
		switch {
		case t.Kind == mesh.SumSketch:
			return len(s.sketches[t.start+row].buckets)
		case !t.Kind.HoldsMoments():
			return nonzero(s.row(t, row))
		case s.spreads[t.start+row].n == 0:
			return 0
		}
		return t.Kind.NumbersPerCell()
	})
}

// Estimates returns an estimate for each number field, in the order of their names.
func (s *Sum) Estimates() []Estimate {
	return s.layout.estimates(func(cell int) (value, weight float64) {
		return s.spreads[cell].sum.value(), float64(s.spreads[cell].n)
	})
}
