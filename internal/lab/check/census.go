package check

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// The reference mesh's questions.
const (
	categoryName = "region"
	modelName    = "region_by_link"
	numberFields = 2
	bins         = 8
)

var (
	fieldNames = [numberFields]string{"uplink_mbps", "loss"}
	binEdges   = [numberFields][bins - 1]float64{
		{1, 5, 10, 20, 50, 100, 500},
		{0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1},
	}
)

func valuesOf(r scenario.Record) [numberFields]float64 {
	return [numberFields]float64{r.UplinkMbps, r.Loss}
}

// Every count in an answer is a cell: the nodes, those that have each field,
// and for each region its class count followed by its bins.
const (
	nodesCell      = 0
	fieldCell      = 1 // plus the field's number
	categoryCell   = fieldCell + numberFields
	firstModelCell = categoryCell + 1
	cellsPerRegion = 1 + numberFields*bins
)

func classCell(region int) int { return firstModelCell + region*cellsPerRegion }

func binCell(region, field, bin int) int { return classCell(region) + 1 + field*bins + bin }

func binOf(field int, v float64) (bin int) {
	for bin < bins-1 && v >= binEdges[field][bin] {
		bin++
	}
	return bin
}

// binCells lists a field's bins, region by region.
func binCells(field, regions int) (cells []int) {
	for i := range regions * bins {
		cells = append(cells, binCell(i/bins, field, i%bins))
	}
	return cells
}

// cellsOf appends the cells that a record counts in.
func cellsOf(r scenario.Record, cells []int) []int {
	cells = append(cells, nodesCell)
	if r.Region != scenario.NoRegion {
		cells = append(cells, categoryCell, classCell(r.Region))
	}
	for field, v := range valuesOf(r) {
		if math.IsNaN(v) {
			continue
		}
		cells = append(cells, fieldCell+field)
		if r.Region != scenario.NoRegion {
			cells = append(cells, binCell(r.Region, field, binOf(field, v)))
		}
	}
	return cells
}

// census sums a set of records.
type census struct {
	cells  []int
	fields [numberFields]moments
	// records are kept only for a run that has extras.
	records      []scenario.Record
	keepsRecords bool
}

func newCensus(regions int) census { return census{cells: make([]int, classCell(regions))} }

func (c *census) clone() census {
	return census{slices.Clone(c.cells), c.fields, slices.Clip(c.records), c.keepsRecords}
}

func (c *census) add(r scenario.Record) {
	if c.keepsRecords {
		c.records = append(c.records, r)
	}
	for _, cell := range cellsOf(r, make([]int, 0, 8)) {
		c.cells[cell]++
	}
	for field, v := range valuesOf(r) {
		if !math.IsNaN(v) {
			c.fields[field].add(v)
		}
	}
}

// moments keeps sums to about 30 digits, so that the checker's own rounding never decides a grade.
type moments struct {
	n            float64
	sum, squares wide
}

func (m *moments) add(v float64) {
	m.n++
	m.sum = m.sum.plus(wide{hi: v})
	m.squares = m.squares.plus(wide{hi: v}.times(wide{hi: v}))
}

func (m moments) mean() float64 { return m.sum.hi / m.n }

// deviations bounds the sum of squared distances from the mean.
func (m moments) deviations() interval {
	if m.n == 0 {
		return interval{}
	}
	scaled := m.squares.times(wide{hi: m.n}).plus(m.sum.times(wide{-m.sum.hi, -m.sum.lo}))
	rounding := 1e-30 * m.n * m.squares.hi
	return interval{max(0, scaled.hi/m.n-rounding), scaled.hi/m.n + rounding}
}

// wide is a number kept as the sum of two floats (Dekker's double-length arithmetic).
type wide struct{ hi, lo float64 }

func exactSum(a, b float64) wide {
	sum := a + b
	fromB := sum - a
	return wide{sum, (a - (sum - fromB)) + (b - fromB)}
}

func (a wide) plus(b wide) wide {
	s := exactSum(a.hi, b.hi)
	return exactSum(s.hi, s.lo+a.lo+b.lo)
}

func (a wide) times(b wide) wide {
	product := float64(a.hi * b.hi) // the conversion forbids fusing it with the next step
	return exactSum(product, math.FMA(a.hi, b.hi, -product)+a.hi*b.lo+a.lo*b.hi)
}
