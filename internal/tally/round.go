package tally

import (
	"math"
	"slices"
	"sync"

	"tidepool.example/tidepool/internal/mesh"
)

// Rounded totals hold a range for each figure, wide enough for any of the doubted records, with ends on a grid so
// coarse that few of them move from one step to the next. They depend on nothing but the two sums.

// The first words of rounded totals, which are exact.
const (
	totalCount = iota // plus 1, so that there is always a word
	totalJoining
	totalDoubted
	totalShed
	totalUndatedFields
	totalUndatedRouters
	totalHead
)

// The words of a range.
const (
	rangeLow   = iota
	rangeSteps // from there to its high end
	rangeFiner // bits of mantissa
	rangeWords
)

// The words of a regression. The entries of W follow.
const (
	fitCount = iota
	fitDoubts
	fitGap
	fitErrors
	fitPrecision // 0 if there is no W
	fitHead
)

const (
	// A step of meanRangePrecision is at most 0.4 of the 2% that a mean's interval may span, and one of varianceRangePrecision 3.1 of a variance's 10%.
	meanRangePrecision     = 8
	varianceRangePrecision = 5
	gapPrecision           = 1
	fewValues, finerForFew = 512, 8 // a few values seldom change, so their figures get so many more bits
	// A mean's step is also at most 2^-deviationBits of the deviation, or that of Unix times would be weeks.
	deviationBits = 3
	// correlationOffset moves a correlation to between 2 and 4, where floats are evenly spaced. An unset range says that there is none.
	correlationOffset = 3
	// leastGap is the least that a regression's is given as. Rounding W leaves less, which would change in every step.
	leastGap = 0x1p-4
)

// totalKeys says where each part of the words starts. A cell's code is at totalHead plus its index.
type totalKeys struct {
	// doubts has each cell's steps of doubt, and lacking the code of the sure routers that lack each field.
	doubts, lacking int
	regressions     []int
	end             int
}

func (l *Layout) placeTotals() {
	k := totalKeys{doubts: totalHead + l.cells, lacking: totalHead + 2*l.cells}
	k.end = k.lacking + len(l.questions.Fields)
	for _, tables := range [][]table{l.tables, l.sketches} {
		for i := range tables {
			tables[i].ranges = k.end
			k.end += tables[i].Rows() * tables[i].rangesPerRow() * rangeWords
		}
	}
	for _, r := range l.regressions {
		k.regressions = append(k.regressions, k.end)
		k.end += fitHead + r.Products()
	}
	l.totalKeys = k
}

// rangesPerRow counts a mean and a variance, a correlation, or the percentiles and then the median or the trimmed mean.
func (t *table) rangesPerRow() int {
	switch {
	case t.Kind == mesh.SumMoments, t.Kind == mesh.SumPlausible:
		return 2
	case t.Kind == mesh.SumPair:
		return 1
	case t.Kind == mesh.SumSketch:
		return len(t.Field.SketchedPercentiles()) + 1
	case t.isHistogram():
		return len(t.Field.Percentiles) + 1
	}
	return 0
}

func (t *table) isHistogram() bool {
	if t.Kind != mesh.SumBins || len(t.Edges) == 0 || !slices.Equal(t.Edges, t.Field.Histogram) {
		return false
	}
	return t.By == nil || slices.Contains(t.Field.By, t.By.Name)
}

func (t *table) grid() grid {
	if t.grade.tolerance == detail.tolerance && t.Kind != mesh.SumScore { // a baseline compares two tables' counts
		return coarseGrid
	}
	return fineGrid
}

// slots are all the words of rounded totals, with those that are 0.
type slots []int64

// rangeAt returns the words of one of a row's ranges.
func (s slots) rangeAt(t *table, row, index int) span {
	return span(s[t.ranges+(row*t.rangesPerRow()+index)*rangeWords:][:rangeWords])
}

// span is the words of a range.
type span []int64

// set rounds outward, to floats with some bits more than is usual for the figure. One step of the usual size takes one word.
func (s span) set(i interval, usual, finer int) {
	if !(i.low <= i.high) {
		i = anything
	}
	bits := min(usual+finer, mantissaBits)
	s[rangeLow], s[rangeFiner] = floorCode(i.low, uint(bits)), int64(bits-usual)
	s[rangeSteps] = -floorCode(-i.high, uint(bits)) - s[rangeLow] - 1
}

func (s span) interval(usual int64) interval {
	bits := uint(min(uint64(usual+s[rangeFiner]), mantissaBits))
	return interval{floatOf(s[rangeLow], bits), floatOf(s[rangeLow]+s[rangeSteps]+1, bits)}
}

// unset is also true of the step that starts at 0, which only values that underflow can give.
func (s span) unset() bool { return [rangeWords]int64(s) == [rangeWords]int64{} }

// rounder fills in the slots.
type rounder struct {
	*Layout
	slots
	sure, doubted, all *Sum
	shed               int
}

// roundingRoom is memory that Round only needs while it runs.
type roundingRoom struct {
	slots  slots
	packed packed
}

var roundingRooms = sync.Pool{New: func() any { return new(roundingRoom) }}

// Round returns totals whose figures hold for the sure entries with any of the doubted, which may be nil.
func (l *Layout) Round(sure, doubted *Sum) Totals {
	if doubted == nil {
		doubted = l.NewSum()
	}
	room, _ := roundingRooms.Get().(*roundingRoom)
	defer roundingRooms.Put(room)
	room.slots = append(room.slots[:0], make(slots, l.totalKeys.end)...)
	r := rounder{Layout: l, slots: room.slots, sure: sure, doubted: doubted, all: sure}
	if !doubted.Empty() {
		r.all = sure.Clone()
		r.all.Merge(doubted)
	}
	r.shed = r.all.toShed()
	copy(r.slots, []int64{
		totalCount: int64(sure.count) + 1, totalJoining: int64(sure.joining), totalDoubted: int64(doubted.count), totalShed: int64(r.shed),
		totalUndatedFields: int64(r.all.undated.Fields), totalUndatedRouters: int64(r.all.undated.Routers),
	})
	for _, tables := range [][]table{l.tables, l.sketches} {
		for i := range tables {
			for row := range tables[i].keptRows(r.shed) {
				r.row(&tables[i], row)
			}
		}
	}
	for i := range l.regressions {
		r.regression(i)
	}
	p := packer{packed: room.packed[:0]}
	for key, value := range r.slots {
		p.word(uint64(key), value)
	}
	room.packed = p.packed
	return totalsOf(slices.Clone(p.packed))
}

func (r *rounder) row(t *table, row int) {
	switch t.Kind {
	case mesh.SumMoments, mesh.SumPlausible:
		r.values(t, row)
	case mesh.SumPair:
		r.correlation(t)
	case mesh.SumSketch:
		r.sketch(t, row)
	default:
		r.counts(t, row)
	}
}

func (r *rounder) count(g grid, cell int, sure, all uint32) {
	r.slots[totalHead+cell] = g.code(sure)
	if all != sure {
		r.slots[r.totalKeys.doubts+cell] = g.code(all) - r.slots[totalHead+cell]
	}
}

// holders notes how many lack the field, if the table counts all who have it. Its count is then exact if nearly all do.
func (r *rounder) holders(t *table, n uint32) {
	if t.grade == headline {
		r.slots[r.totalKeys.lacking+t.field] = fineGrid.code(r.sure.count - n)
	}
}

func (r *rounder) counts(t *table, row int) {
	sure, all, g, total := r.sure.row(t, row), r.all.row(t, row), t.grid(), uint32(0)
	for i, n := range sure {
		r.count(g, t.start+row*len(sure)+i, n, all[i])
		total += n
	}
	if r.holders(t, total); !t.isHistogram() {
		return
	}
	bins := make([]Count, len(sure))
	for i, n := range sure {
		bins[i] = Count{Sure: uint64(n), Doubt: uint64(all[i] - n)}
	}
	for i, p := range append(slices.Clone(t.Field.Percentiles), 50) {
		if first, last, ok := percentileBins(bins, p); ok {
			copy(r.rangeAt(t, row, i), span{rangeLow: int64(first) + 1, rangeSteps: int64(last - first)})
		}
	}
}

func (r *rounder) spread(t *table, cell int) doubtedSpread {
	return doubtedSpread{
		new(r.sure.rounded(t, cell)), new(r.doubted.rounded(t, cell)), new(r.all.rounded(t, cell)),
		t.limits(cell), r.all.roundings + 2, // one for the last rounding, and one for all that floats have lost
	}
}

func finer(values uint32) int {
	if values < fewValues {
		return finerForFew
	}
	return 0
}

func (r *rounder) values(t *table, row int) {
	d := r.spread(t, t.start+row)
	r.count(t.grid(), t.start+row, d.sure.n, d.all.n)
	if r.holders(t, d.sure.n); d.sure.n == 0 {
		return
	}
	mean, variance, extra := d.mean(), d.variance(), mantissaBits
	if variance.high > 0 {
		size := max(-mean.low, mean.high) / math.Sqrt(variance.high)
		extra = max(math.Ilogb(min(max(size, 1), 1<<mantissaBits))+deviationBits-meanRangePrecision, 0) + finer(d.sure.n)
	}
	r.rangeAt(t, row, 0).set(mean, meanRangePrecision, extra)
	if t.Kind == mesh.SumMoments {
		r.rangeAt(t, row, 1).set(variance, varianceRangePrecision, finer(d.sure.n))
	}
}

func (r *rounder) correlation(t *table) {
	x, y := r.spread(t, t.start), r.spread(t, t.start+1)
	if x.all.squares == 0 || y.all.squares == 0 {
		return
	}
	bounds := correlationOf(x, y)
	moved := interval{bounds.low + correlationOffset - slack, bounds.high + correlationOffset + slack}
	r.rangeAt(t, 0, 0).set(moved, meanRangePrecision, finer(x.sure.n))
}

func (r *rounder) sketch(t *table, row int) {
	all := r.all.sketches[t.start+row]
	if len(all.buckets) == 0 {
		return
	}
	d, percentiles := distributionOf(r.sure.sketches[t.start+row], all, t.Field.Range), t.Field.SketchedPercentiles()
	for i, p := range percentiles {
		r.rangeAt(t, row, i).set(d.percentile(p), meanRangePrecision, 0)
	}
	if t.Field.Trim > 0 {
		r.rangeAt(t, row, len(percentiles)).set(d.trimmedMean(t.Field.Trim), meanRangePrecision, 0)
	}
}

func (r *rounder) regression(i int) {
	sure, words := r.sure.regressions[i], r.slots[r.totalKeys.regressions[i]:]
	words[fitCount] = fineGrid.code(uint32(sure[0]))
	words[fitDoubts] = fineGrid.code(uint32(r.all.regressions[i][0])) - words[fitCount]
	claimed, precision := whiten(sure)
	if claimed.white == nil {
		return
	}
	words[fitPrecision], words[fitErrors] = int64(precision), floorCode(claimed.errors, whitePrecision)
	claimed.n, claimed.errors = sure[0], floatOf(words[fitErrors], whitePrecision)
	claimed.white[0] = 1 // not the float below it
	for j, x := range claimed.white {
		words[fitHead+j] = floorCode(x, precision)
		claimed.white[j] = floatOf(words[fitHead+j], precision)
	}
	gap := claimed.shift(sure) + claimed.shiftOfAny(r.doubted.regressions[i])
	words[fitGap] = -floorCode(-max(gap, leastGap), gapPrecision)
}
