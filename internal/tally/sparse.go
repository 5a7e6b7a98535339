package tally

import (
	"slices"
	"sort"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// Of a sparse table only the filled numbers count against mesh.MaxNumbers. If they are too many, a half or a candidate
// sheds the last rows. What is shed stays with the giver, so no mass is lost. Every vector keeps the greatest number
// shed that it has met, so the mixers soon agree on it, and the rows that remain converge as usual.

// orderSparse gives room to the smallest breakdowns first, and within one to means, then bins, then sketches.
func (l *Layout) orderSparse() {
	for _, tables := range [][]table{l.tables, l.sketches} {
		for i := range tables {
			if tables[i].Sparse {
				l.sparse = append(l.sparse, &tables[i])
			}
		}
	}
	sort.SliceStable(l.sparse, func(i, j int) bool { return l.sparse[i].Rows() < l.sparse[j].Rows() })
	for _, t := range slices.Backward(l.sparse) {
		t.after = l.sparseRows
		l.sparseRows += t.Rows()
	}
	l.sparseRoom = l.questions.SparseRoom()
}

// keptRows returns how many of the table's rows remain when so many of the layout's are shed.
func (t *table) keptRows(shed int) int {
	if !t.Sparse || shed <= t.after {
		return t.Rows()
	}
	return max(t.Rows()+t.after-shed, 0)
}

// keptEnd returns the cell that follows those rows.
func (t *table) keptEnd(shed int) int {
	if shed <= t.after {
		return t.end()
	}
	return t.start + t.keptRows(shed)*t.Columns()
}

// keptSlots returns the slots of those rows.
func (l *Layout) keptSlots(counts []float64, t *table, shed int) []float64 {
	return counts[t.start-l.moments : t.keptEnd(shed)-l.moments]
}

// run returns how many of the table's counts are written together. A sparse one goes row by row.
func (t *table) run() int {
	if t.Sparse {
		return t.Columns()
	}
	return t.size
}

// filled reports whether a run must be written. An empty row of a sparse table takes one bit instead.
func (w *bitWriter) filled(t *table, run []float64) bool {
	if !t.Sparse {
		return true
	}
	filled := nonzero(run) > 0
	w.flag(filled)
	return filled
}

func (r *bitReader) filled(t *table) bool { return !t.Sparse || r.flag() }

func (w *bitWriter) shed(l *Layout, rows int) {
	if l.sparseRows > 0 {
		w.put(golomb(uint64(rows), 0))
	}
}

func (r *bitReader) shed(l *Layout) int {
	if l.sparseRows == 0 {
		return 0
	}
	return r.upTo(l.sparseRows, 0)
}

// upTo reads a Golomb code that may not exceed limit.
func (r *bitReader) upTo(limit int, order uint) int {
	if x := r.golomb(order); r.require(x <= uint64(limit)) {
		return int(x)
	}
	return 0
}

func nonzero[N uint32 | float64](counts []N) (filled int) {
	for _, n := range counts {
		if n != 0 {
			filled++
		}
	}
	return filled
}

// toShed returns how many rows the vector's half or candidate leaves out.
func (v *Vector) toShed() int { return v.layout.toShed(v.shed, v.filled) }

// toShed returns how many rows do not fit, if so many are shed already.
func (l *Layout) toShed(shed int, filled func(t *table, row int) int) int {
	room := l.sparseRoom
	for _, t := range l.sparse {
		for row := range t.keptRows(shed) {
			if room -= filled(t, row); room < 0 {
				return t.after + t.Rows() - row
			}
		}
	}
	return shed
}

// filled returns what one row counts against the limit.
func (v *Vector) filled(t *table, row int) int {
	switch {
	case t.Kind == mesh.SumSketch:
		return len(v.sketches[t.start+row].buckets)
	case !t.Kind.HoldsMoments():
		return nonzero(v.layout.slots(v.counts, t)[row*t.Columns():][:t.Columns()])
	case v.moments[t.start+row].mark.kind == markEmpty:
		return 0
	}
	return t.Kind.NumbersPerCell()
}

// omitted returns tidepool.OmittedLimit if any of a field's sums for one row of by is shed, or else "".
func (c report) omitted(f, by *mesh.Field, row int) string {
	for _, t := range c.layout.sparse {
		if t.Field == f && t.By == by && row >= t.keptRows(c.shedRows()) {
			return tidepool.OmittedLimit
		}
	}
	return ""
}
