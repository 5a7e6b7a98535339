package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// doubtedSpread is the values of one cell: those that surely count, those that may, and both together.
// Its bounds hold whichever of the doubted values count, and need at least one sure value.
type doubtedSpread struct {
	sure, doubted, all *spread
	limits             mesh.Range
	roundings          uint32
}

// mean follows from how far the doubted values lie above the sure mean in all, and how far below. Their sum gives the
// difference of the two. The total is at most the root of their number times their squares, and the limits bound each.
func (d doubtedSpread) mean() interval {
	sure := d.sure.bounds(d.limits, d.roundings).mean
	if d.doubted.n == 0 {
		return sure
	}
	doubted, n := d.doubted.bounds(d.limits, d.roundings), float64(d.doubted.n)
	least, most := doubted.mean.low-sure.high, doubted.mean.high-sure.low
	far := max(-least, most)
	distance := float64(grow(math.Sqrt(doubted.squares.high/n + float64(far*far))))
	if far > 0 {
		distance += underflow
	}
	toMin, toMax := float64(grow(sure.high-d.limits.Min)), float64(grow(d.limits.Max-sure.low))
	above := min((distance+most)/2, toMax, toMin+most)
	below := min((distance-least)/2, toMin, toMax-least)
	if doubted.squares.high == 0 {
		above, below = most, -least
	}
	weight := grow(n / (float64(d.sure.n) + 1))
	rounding := float64(4 * roundoff * distance)
	return interval{around(sure.low, (below+rounding)*weight, 0).low, around(sure.high, 0, (above+rounding)*weight).high}.within(d.limits)
}

// squares never fall when a value is added.
func (d doubtedSpread) squares() interval {
	return interval{d.sure.bounds(d.limits, d.roundings).squares.low, d.all.bounds(d.limits, d.roundings).squares.high}
}

func (d doubtedSpread) variance() interval {
	squares := d.squares()
	return interval{shrink(squares.low / float64(d.all.n)), grow(squares.high / float64(d.sure.n))}
}

// correlationOf uses that the doubted add to the matrix of products a part of what all of them add, D: both that part
// and the rest are positive semidefinite. So its corner is within half of √(Dxx·Dyy) of half of D's.
func correlationOf(x, y doubtedSpread) interval {
	xx, yy := x.squares(), y.squares()
	if !(xx.low > 0 && yy.low > 0) {
		return anything
	}
	least, most := math.Sqrt(xx.low)*math.Sqrt(yy.low), math.Sqrt(xx.high)*math.Sqrt(yy.high)
	reach := math.Sqrt(xx.high-xx.low)*math.Sqrt(yy.high-yy.low)/2 + float64(looseness(x.roundings)*most)
	r := around((y.sure.products+y.all.products)/2, reach, reach).times(interval{shrink(1 / most), grow(1 / least)})
	return interval{max(r.low, -1), min(r.high, 1)}
}

// shiftOfAny bounds the shift of every subset of some records. In white terms a subset's products and the claim for
// them are both positive semidefinite and at most the whole set's, whose trace bounds every norm.
func (c *claimedRegression) shiftOfAny(sums triangle) float64 {
	last, n := c.white.rows()-1, sums[0]
	squares := func(i int) float64 {
		var size float64
		for j, x := range c.white.row(i) {
			size += math.Abs(x) * math.Sqrt(sums.row(j)[j])
		}
		return max(sums.between(c.white.row(i), c.white.row(i)), 0) + slack*size*size
	}
	var features float64
	for i := range last {
		features += squares(i)
	}
	cross := math.Sqrt(features * squares(last))
	shape := math.Hypot(math.Hypot(features, squares(last)), n*math.Sqrt(float64(last+1)))
	return grow(max(cross/crossUnit, shape/shapeUnit) / max(c.n, 1))
}

// distributionOf places every bucket of the sure and the doubted values.
func distributionOf(sure, all sketch, limits mesh.Range) distribution {
	counts, next := make([]Count, len(all.buckets)), 0
	for i, b := range all.buckets {
		if next < len(sure.buckets) && sure.buckets[next] == b {
			counts[i].Sure = uint64(sure.counts[next])
			next++
		}
		counts[i].Doubt = uint64(all.counts[i]) - counts[i].Sure
	}
	d, upTo := distribution{count: Total(counts)}, Count{}
	if d.count.Sure == 0 {
		return d
	}
	for i, b := range all.buckets {
		upTo = upTo.plus(counts[i])
		above := Count{Sure: d.count.Sure - upTo.Sure, Doubt: d.count.Doubt - upTo.Doubt}
		d.segments = append(d.segments, segment{interval{b.low(), b.high()}.within(limits), upTo, above})
	}
	return d
}
