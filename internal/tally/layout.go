// Package tally is the arithmetic of a pass. A record becomes an Entry, entries add up in a Vector, and vectors
// swap Halves. One vector over its token is the Candidate, every vector's Residual says how far that can be
// from the truth, and the Totals that result give figures with bounds.
//
// Where the sets of entries are disjoint, they add up in a Sum instead, and Layout.Round gives the Totals.
package tally

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Layout places the sums that some questions need in the slots of a Vector.
// Its places never change, and it is safe for concurrent use.
type Layout struct {
	questions *mesh.Questions
	tables    []table
	// Cells below moments hold moments, in pairs from pairs on. The others, up to cells, hold counts.
	pairs, moments, cells int
	// momentTables is how many of the tables hold moments. They come first.
	momentTables int
	halfBytes    int
	kin          *mesh.Field
	// scored lists the models whose outcomes follow the fields among the readings.
	scored []*mesh.Model
	// sketches have no cells: their start and size count rows, of which there are sketchRows in all.
	sketches   []table
	sketchRows int
	// sparse lists the sparse tables and sketches in the order in which they get a share of sparseRoom.
	sparse                 []*table
	sparseRows, sparseRoom int
	regressions            []regression
	totalKeys              totalKeys
	applied                [8]atomic.Pointer[appliedChange]
}

// table is a sum's place: its rows lie one after another from the cell at start.
type table struct {
	mesh.Sum
	start, size, columns int
	// field, by and with index the questions' fields, or are -1 if there is no such field.
	field, by, with int
	grade           grade
	// after is how many sparse rows are shed before any of this table's.
	after int
	// ranges is the key of its first range among rounded totals.
	ranges int
	// groups indexes the table that counts the values of By.
	groups int
}

// MaxWeight is the most nodes that a mesh may hold.
const MaxWeight = math.MaxUint32

func (t *table) end() int { return t.start + t.size }

// layouts holds one Layout for each digest of questions, so that simulated nodes share it. It grows by one a revision.
var layouts sync.Map

// LayoutOf returns the layout for the questions.
func LayoutOf(q *mesh.Questions) *Layout {
	cached, ok := layouts.Load(q.Digest())
	if !ok {
		cached, _ = layouts.LoadOrStore(q.Digest(), NewLayout(q))
	}
	l, _ := cached.(*Layout)
	return l
}

// Matches reports whether two layouts are for the same questions.
func (l *Layout) Matches(other *Layout) bool {
	return other != nil && l.questions.Digest() == other.questions.Digest()
}

// NewLayout is LayoutOf for questions that are soon forgotten.
func NewLayout(q *mesh.Questions) *Layout {
	l := &Layout{questions: q, kin: q.Locality(), regressions: regressionsOf(q)}
	for _, s := range q.Sums() {
		t := table{
			Sum: s, start: l.cells, size: s.Rows() * s.Columns(), columns: s.Columns(), grade: gradeOf(s),
			field: slices.Index(q.Fields, s.Field), by: slices.Index(q.Fields, s.By), with: slices.Index(q.Fields, s.With),
		}
		if s.Kind == mesh.SumScore {
			t.field, l.scored = len(q.Fields)+len(l.scored), append(l.scored, s.Model)
		}
		if s.Kind == mesh.SumSketch {
			t.start, t.size = l.sketchRows, s.Rows()
			l.sketches, l.sketchRows = append(l.sketches, t), t.end()
			continue
		}
		l.tables, l.cells = append(l.tables, t), t.end()
		if s.Kind < mesh.SumPair {
			l.pairs = l.cells
		}
		if s.Kind.HoldsMoments() {
			l.moments, l.momentTables = l.cells, len(l.tables)
		}
	}
	l.orderSparse()
	l.findGroups()
	l.placeTotals()
	l.halfBytes = l.halfBudget()
	return l
}

// Questions returns the questions that the layout is for.
func (l *Layout) Questions() *mesh.Questions { return l.questions }

// Kin returns a small number shared by records with the same value of the locality field,
// or 0 if the record has none. Up to 255 values, each has its own.
func (l *Layout) Kin(r mesh.Record) uint8 {
	if l.kin == nil {
		return 0
	}
	v, ok := l.kin.Current(r, time.Time{})
	if !ok {
		return 0
	}
	return uint8(l.kin.Bin(nil, v)%255 + 1)
}

// endsPair reports whether a cell of moments is the second of a pair. Pairs are the last tables of moments.
func (l *Layout) endsPair(cell int) bool { return cell >= l.pairs && (cell-l.pairs)%2 == 1 }

// limits returns the range of the values in one of a table's cells of moments.
func (t *table) limits(cell int) mesh.Range {
	switch {
	case t.Kind == mesh.SumPlausible:
		return *t.Field.Plausible
	case t.Kind == mesh.SumPair && cell > t.start:
		return t.With.Range
	}
	return t.Field.Range
}

// table returns the place of a sum that the questions need.
func (l *Layout) table(s mesh.Sum) *table {
	tables := l.tables
	if s.Kind == mesh.SumSketch {
		tables = l.sketches
	}
	return &tables[slices.IndexFunc(tables, func(t table) bool { return t.Equal(s) })]
}
