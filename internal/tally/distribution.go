package tally

import (
	"math"
	"strconv"

	"tidepool.example/tidepool/internal/mesh"
)

// distribution is what is proven of where some values lie. If there may be none, it has no segments.
type distribution struct {
	count    Count
	segments []segment
}

// segment is a range of values, with the number in it or before it, and the number after it.
type segment struct {
	values      interval
	upTo, above Count
}

// ratio is a fraction of whole numbers up to 2·MaxWeight. Equal ones give the same float, and a greater one never a lesser.
func ratio(part, whole uint64) float64 { return float64(part) / float64(max(whole, 1)) }

// percentile bounds the least value that at least p% of the values do not exceed.
func (d distribution) percentile(p float64) interval {
	reaches := func(upTo, above uint64) bool { return upTo >= rankOf(p, upTo+above) }
	low := math.Inf(1)
	for _, s := range d.segments {
		if reaches(s.upTo.most(), s.above.Sure) {
			low = min(low, s.values.low)
		}
		if reaches(s.upTo.Sure, s.above.most()) {
			return interval{low, s.values.high}
		}
	}
	return anything
}

// trimmedMean bounds the mean of all but a percentage of the values at each end, rounded down to whole values.
// It is least if as many values as possible lie early, each at its segment's low end, and the part that is kept lies early too.
func (d distribution) trimmedMean(percent float64) interval {
	n, fewest, most := d.count.Sure, trimmed(percent, d.count.Sure), trimmed(percent, d.count.most())
	if 2*most >= n {
		return anything
	}
	all := d.count.most()
	return interval{
		d.meanBetween(ratio(fewest, all), ratio(n-most, n), func(s segment) (float64, float64) {
			return s.values.low, ratio(s.upTo.most(), s.upTo.most()+s.above.Sure)
		}).low,
		d.meanBetween(ratio(most, n), ratio(all-fewest, all), func(s segment) (float64, float64) {
			return s.values.high, ratio(s.upTo.Sure, s.upTo.Sure+s.above.most())
		}).high,
	}
}

// meanBetween returns the mean of the values between two shares of them, give or take its rounding.
// place gives the value of all in a segment, and the share that is in it or before it.
func (d distribution) meanBetween(from, to float64, place func(segment) (value, share float64)) interval {
	sum, size, reached := 0.0, 0.0, from
	for _, s := range d.segments {
		value, share := place(s)
		if share = min(share, to); share > reached {
			sum, size, reached = sum+value*(share-reached), size+math.Abs(value), share
		}
	}
	rounding := slack * size / (to - from)
	return around(sum/(to-from), rounding, rounding)
}

func (i interval) middle() float64 { return i.low + (i.high-i.low)/2 }

// roundest returns the number with the fewest digits near the middle: real values are often 3 or 100, and seldom 3.02.
func (i interval) roundest() float64 {
	for digits := 1; digits <= 3; digits++ {
		x, _ := strconv.ParseFloat(strconv.FormatFloat(i.middle(), 'g', digits, 64), 64) // what was formatted parses
		if i.low <= x && x <= i.high {
			return x
		}
	}
	return i.middle()
}

func (c claim) sketched(s mesh.Sum, row int) (percentiles []interval, trimmedMean interval) {
	t := c.layout.table(s)
	d := c.sketches[t.start+row].prove(c.boundOf(t, row)[sketched.count], c.doubted.sketches[t.start+row], s.Field.Range)
	for _, p := range s.Field.SketchedPercentiles() {
		percentiles = append(percentiles, d.percentile(p))
	}
	return percentiles, d.trimmedMean(s.Field.Trim)
}

// addSketched adds the figures that a field has from its sketch, if it has one.
func (c report) addSketched(figures *FieldFigures, f, by *mesh.Field, row int) {
	percentiles := f.SketchedPercentiles()
	if len(percentiles) == 0 && f.Trim == 0 {
		return
	}
	ranges, mean := c.sketched(mesh.Sum{Kind: mesh.SumSketch, Field: f, By: by}, row)
	if f.Trim > 0 {
		figures.TrimmedMean = new(sketchTolerance.serve(mean, mean.middle()))
	}
	if len(percentiles) == 0 {
		return
	}
	figures.Percentiles = make(map[string]Span, len(percentiles))
	for i, p := range percentiles {
		n := sketchTolerance.serve(ranges[i], ranges[i].roundest())
		figures.Percentiles[mesh.Number(p).String()] = Span{Low: n.Low, High: n.High, Served: n.Served, HasValue: n.Served, Value: n.Value}
	}
	figures.Median = new(figures.Percentiles["50"])
}
