package tally

import (
	"errors"
	"math"
	"slices"
)

// Half is about half of a vector, rounded to what the wire carries. It is a string of bits:
//
//	half    = weight joining coarseness [shed] moments... table... sketch... regression...
//	moments = empty | equal n value | mixed n places mean variance | raw n places sum squares
//
// The second cell of a pair is followed by the covariance, or by the raw sum of products.
type Half []byte

const (
	weightPrecision   = 15
	variancePrecision = 10
	// The joining must be right to a share of the count, and may be many times as many.
	joiningPrecision = 24
	// A mean has at least meanPrecision bits, and more if it is large beside the deviation. The last code stands for all of them.
	meanPrecision = 13
	meanExtraBits = 4
	// lowPrecision is for what a float lacks of a raw sum. It keeps the least variance that is served to 2^-16.
	lowPrecision = 34

	// A half's coarseness is how many bits of mantissa the counts of classDetail give up.
	coarsenessBits = 3

	formBits = 2
	// formRaw is the form of mixed moments that no values could have, as after subtracting. The other forms are markKinds.
	formRaw = 3

	// These limits are far above what any records add up to, and far below what could overflow.
	mostMean    = 0x1p350
	mostSquares = 0x1p760

	// negligibleShare of a vector's weight stays behind rather than travel: in all, 0.001 routers of 4 million.
	negligibleShare = 0x1p-32
)

var errHalf = errors.New("the half is cut short, or holds an amount that no mesh has")

// HalfBytes returns the size that AppendHalf keeps within, by rounding details more coarsely if it must.
// Only a half with sketches, regressions or many raw moments is longer.
func (l *Layout) HalfBytes() int { return l.halfBytes }

// halfBudget allows for counts that differ from their forecasts by a few octaves, and for moments that are not raw.
func (l *Layout) halfBudget() int {
	const (
		leastBytes   = 430
		halfBitsOver = 7 // for each count, beyond its precision
		momentsBytes = 13
	)
	halfBits := 0
	for _, t := range l.countTables() {
		halfBits += t.size * (2*int(t.grade.precision) + halfBitsOver)
	}
	return max(halfBits/16+momentsBytes*l.moments+3, leastBytes)
}

// AppendHalf appends about half of v to dst, and does not change v.
// Without sketches, it does not allocate if dst has room for the half and a quarter more.
func (v *Vector) AppendHalf(dst []byte) Half {
	shed := v.toShed()
	for coarseness := uint(0); ; coarseness++ {
		w := newBitWriter(dst)
		w.halfOfCells(v, coarseness, shed)
		if len(w.bytes())-len(dst) <= v.layout.halfBytes || coarseness == 1<<coarsenessBits-1 {
			w.halfOfSketches(v, shed)
			w.halfOfRegressions(v)
			return w.bytes()
		}
		dst = w.bytes()[:len(dst)]
	}
}

// negligible returns the count below which a slot stays behind.
func (v *Vector) negligible() float64 { return max(math.Abs(v.weight)*negligibleShare, 2*leastCount) }

func (w *bitWriter) halfOfCells(v *Vector, coarseness uint, shed int) {
	l := v.layout
	weight := rounded(within(v.weight/2, mostCount), weightPrecision)
	w.float(weight, weightPrecision)
	w.float(within(v.joining/2, mostCount), joiningPrecision)
	w.put(uint64(coarseness), coarsenessBits)
	w.shed(l, shed)
	for i := range l.momentTables {
		t := &l.tables[i]
		for cell := t.start; cell < t.keptEnd(shed); cell++ {
			w.halfOf(&v.moments[cell], v.travelsRaw(cell))
			if l.endsPair(cell) {
				w.halfOfProducts(&v.moments[cell-1], &v.moments[cell])
			}
		}
	}
	var f forecast
	for i := range l.countTables() {
		t := &l.countTables()[i]
		f.begin(t.Columns(), t.precision(coarseness), weight)
		for run := range slices.Chunk(l.keptSlots(v.counts, t, shed), t.run()) {
			if w.filled(t, run) {
				w.counts(run, 0.5, v.negligible(), &f)
			}
		}
	}
}

// precision returns the bits of mantissa that the table's counts travel with.
func (t *table) precision(coarseness uint) uint {
	if t.grade.count == classDetail {
		return t.grade.precision - coarseness
	}
	return t.grade.precision
}

func within(x, limit float64) float64 { return min(max(x, -limit), limit) }

func rounded(x float64, precision uint) float64 {
	return math.Copysign(magnitude(magnitudeCode(x, precision), precision), x)
}

// travelsRaw reports whether a cell's sums travel as they are. Beside raw products they must:
// one field's rounded mean would move the covariance in proportion to the other's mean.
func (v *Vector) travelsRaw(cell int) bool {
	m := &v.moments[cell]
	switch {
	case m.mark.kind != markMixed:
		return false
	case v.layout.endsPair(cell):
		return !describePairs(&v.moments[cell-1], m)
	case cell+1 < len(v.moments) && v.layout.endsPair(cell+1):
		return !describePairs(m, &v.moments[cell+1])
	}
	return !m.describesValues()
}

func (w *bitWriter) halfOf(m *moments, raw bool) {
	form := uint64(m.mark.kind)
	if raw {
		form = formRaw
	}
	w.put(form, formBits)
	if m.mark.kind == markEmpty {
		return
	}
	w.float(within(m.n.value()/2, mostCount), headline.precision)
	switch form {
	case uint64(markEqual):
		w.number(m.mark.value)
	case uint64(markMixed):
		w.places(m.mark.places)
		w.meanAndVariance(m.meanAndVariance())
	default:
		w.places(m.mark.places)
		w.rawHalf(m.sum, m.n)
		w.rawHalf(m.squares, m.n)
	}
}

// rawHalf writes the same share of a sum over n values as rounding leaves of n. An exact half
// would move their mean by n's rounding, which can be many times their deviation.
func (w *bitWriter) rawHalf(sum, count wide) {
	half, n := sum.times(0.5), count.value()
	if size := math.Abs(n / 2); leastCount < size && size < mostCount {
		sent := rounded(n/2, headline.precision)
		share := sent / n
		rest := wide{high: sent}.plus(count.times(-share)).value() / n
		half = sum.times(share).plus(sum.times(rest))
	}
	high := half.value()
	w.float(within(high, mostSquares), mantissaBits)
	w.float(within(half.plus(wide{high: -high}).value(), mostSquares), lowPrecision)
}

func (r *bitReader) rawHalf() wide {
	high := r.float(mantissaBits, mostSquares)
	return wide{high, r.float(lowPrecision, mostSquares)}
}

// meanAndVariance rounds the mean by less than 2^-14 of itself and about 2^-9 of the deviation.
func (w *bitWriter) meanAndVariance(mean, variance float64) {
	ratio := magnitudeCode(mean, 0) - exponentBias - (magnitudeCode(variance, 0)-exponentBias)/2
	extra := uint(min(max(ratio+10-meanPrecision, 0), 1<<meanExtraBits-1))
	w.put(uint64(extra), meanExtraBits)
	w.float(mean, meanBits(extra))
	w.float(variance, variancePrecision)
}

func meanBits(extra uint) uint {
	if extra == 1<<meanExtraBits-1 {
		return mantissaBits
	}
	return meanPrecision + extra
}

func (r *bitReader) meanAndVariance() (mean, variance float64) {
	mean = r.float(meanBits(uint(r.get(meanExtraBits))), mostMean)
	variance = r.float(variancePrecision, mostMean*mostMean)
	r.require(variance >= 0)
	return mean, variance
}

func (r *bitReader) moments() moments {
	form := r.get(formBits)
	if form == uint64(markEmpty) {
		return moments{}
	}
	n := r.float(headline.precision, mostCount)
	if form == uint64(markEqual) {
		m := r.equalMark()
		return momentsOf(n, m.value, 0, m)
	}
	m := r.mixedMark()
	if form == uint64(markMixed) {
		mean, variance := r.meanAndVariance()
		return momentsOf(n, mean, variance, m)
	}
	sum := r.rawHalf()
	return moments{n: wide{high: n}, sum: sum, squares: r.rawHalf(), mark: m}
}

// AddHalf adds a half with a sign of +1 or -1. The half must come from AppendHalf or have passed CheckHalf.
// Every processor reads the same amounts, so what the giver subtracts is what the taker adds.
func (v *Vector) AddHalf(h Half, sign float64) { v.layout.readHalf(h, v, sign) }

// CheckHalf says why bytes off the wire are not a half under this layout, or returns nil.
func (l *Layout) CheckHalf(h Half) error {
	if !l.readHalf(h, nil, 0) {
		return errHalf
	}
	return nil
}

// readHalf reports whether a half is sound. Unless v is nil, it adds the half to v.
func (l *Layout) readHalf(h Half, v *Vector, sign float64) bool {
	r := bitReader{buf: h}
	weight := r.float(weightPrecision, mostCount)
	joining := r.float(joiningPrecision, mostCount)
	coarseness := uint(r.get(coarsenessBits))
	shed := r.shed(l)
	if v != nil {
		v.weight += sign * weight
		v.joining += sign * joining
		v.shed = max(v.shed, shed)
	}
	var previous moments
	for i := range l.momentTables {
		t := &l.tables[i]
		for cell := t.start; cell < t.keptEnd(shed); cell++ {
			m := r.moments()
			if l.endsPair(cell) {
				m.products = r.products(&previous, &m)
			}
			if previous = m; v != nil {
				v.moments[cell].add(m, sign)
			}
		}
	}
	var f forecast
	for i := range l.countTables() {
		t := &l.countTables()[i]
		f.begin(t.Columns(), t.precision(coarseness), weight)
		for cell := t.start; cell < t.keptEnd(shed); cell += t.run() {
			var slots []float64
			if v != nil {
				slots = v.counts[cell-l.moments:]
			}
			if r.filled(t) {
				r.counts(slots, t.run(), sign, &f)
			}
		}
	}
	r.halfOfSketches(l, v, sign, shed)
	r.halfOfRegressions(l, v, sign)
	return r.whole()
}
