package tally

import (
	"math"

	"tidepool.example/tidepool"
)

type (
	// Number is the public package's.
	Number = tidepool.Number
	// Span is the public package's.
	Span = tidepool.Span
	// Figures is the public package's.
	Figures = tidepool.Figures
	// FieldFigures is the public package's.
	FieldFigures = tidepool.FieldFigures
	// ModelFigures is the public package's.
	ModelFigures = tidepool.ModelFigures
	// Histogram is the public package's.
	Histogram = tidepool.Histogram
	// Rank is the public package's.
	Rank = tidepool.Rank
)

// tolerance is how far a served value may lie from any point of its interval.
type tolerance struct {
	relative, absolute float64
	// narrow is a width below which an interval is always served: no relative bound can prove a mean of 0.
	narrow float64
}

var (
	countTolerance    = tolerance{relative: 0.05}
	binTolerance      = tolerance{relative: 0.05, absolute: 0.5}
	fractionTolerance = tolerance{relative: 0.01}
	meanTolerance     = tolerance{relative: 0.01, narrow: 1e-9}
	varianceTolerance = tolerance{relative: 0.05, narrow: 1e-9}
	sketchTolerance   = tolerance{relative: 0.05}
	// A sum is a mean times a count.
	sumTolerance         = tolerance{relative: 0.02, narrow: 1e-9}
	correlationTolerance = tolerance{absolute: 0.05 * (1 - 1e-9)}
)

// reach falls just short of the relative tolerance, so that a client's own rounding cannot put a value outside it.
func (t tolerance) reach(x float64) float64 {
	return max(t.relative*(1-1e-9)*math.Abs(x), t.absolute)
}

// serve returns a Number for the interval if any value is within tolerance of all of it; that is preferred if it can be.
func (t tolerance) serve(i interval, preferred float64) Number {
	if !(i.low <= i.high && i.high-i.low <= math.MaxFloat64) {
		return Number{}
	}
	least, most := max(i.low, i.high-t.reach(i.high)), min(i.high, i.low+t.reach(i.low))
	value := min(max(preferred, i.low), i.high)
	switch {
	case least <= value && value <= most:
	case least <= most && (i.low > 0 || i.high < 0): // what may be a true 0 is served as 0 or not at all
		value = least + (most-least)/2
	case i.high-i.low >= t.narrow:
		return Number{}
	case i.low <= 0 && 0 <= i.high:
		value = 0
	}
	return Number{Value: value, Low: i.low, High: i.high, Served: true}
}

// Count is the number of nodes that are certainly in some set, and of those that may be.
type Count struct {
	Sure, Doubt uint64
	// Likely is the best estimate, from Sure to Sure+Doubt.
	Likely uint64
}

func (c Count) plus(d Count) Count {
	return Count{c.Sure + d.Sure, c.Doubt + d.Doubt, c.Likely + d.Likely}
}
func (c Count) most() uint64 { return c.Sure + c.Doubt }

// Total adds the counts of sets that share no node.
func Total(counts []Count) (sum Count) {
	for _, c := range counts {
		sum = sum.plus(c)
	}
	return sum
}

func (c Count) serve(t tolerance) Number {
	return t.serve(interval{float64(c.Sure), float64(c.most())}, float64(c.Likely))
}

// shareOf bounds c as a fraction of a whole that includes it and certainly has a node.
func (c Count) shareOf(whole Count) interval {
	return interval{
		quotient(c.Sure, whole.most()-c.Doubt).low,
		quotient(c.most(), whole.Sure+c.Doubt).high,
	}
}

// quotient returns the floats on either side of a/b, which are equal if it is exact.
func quotient(a, b uint64) interval {
	q := float64(a) / float64(b)
	switch excess := math.FMA(q, float64(b), -float64(a)); {
	case excess > 0:
		return interval{math.Nextafter(q, 0), q}
	case excess < 0:
		return interval{q, math.Nextafter(q, math.Inf(1))}
	}
	return interval{q, q}
}
