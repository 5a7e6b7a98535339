package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// spread describes some values in a way that can be merged (Chan, Golub and LeVeque 1979), and rounded for the wire.
//
// Rounding the sum moves every value alike, by at most a grain of the deviation and of the mean. Rounding the squares
// stretches them about their mean. So a rounded spread is the exact one of values that have moved, in root mean square,
// by under 1.5 grains of their deviation. No part of a set has more squares than the whole, so this holds for each
// level of a tree of merges, however its parts lie. See journal/exact-sums.md.
//
// Products are converted before they are added, which forbids fused multiply-adds: every processor gets the same bits.
type spread struct {
	n uint32
	// sum is exact, to within lost, if the values can cancel or are all equal.
	sum  wide
	lost float64
	// squares is the sum of (x - mean)². It is 0 only if all values are equal.
	squares float64
	// products is the sum of (x - mean of x)(y - mean of y), in the second cell of a pair.
	products float64
}

const (
	// spreadPrecision is the bits of mantissa that survive the wire. Twenty levels then move a mean by 0.002%.
	spreadPrecision = 20
	grain           = 1.0 / (1 << spreadPrecision)
	// leastSquares stands for any that underflow.
	leastSquares = underflow * underflow
)

// twoSum returns a+b exactly.
func twoSum(a, b float64) wide { return wide{high: a}.plus(wide{high: b}) }

func spreadOf(x float64) spread { return spread{n: 1, sum: wide{high: x}} }

// mean is exact if all values are equal.
func (s *spread) mean() wide {
	if s.n <= 1 {
		return s.sum
	}
	n := float64(s.n)
	rough := s.sum.high / n
	return twoSum(rough, (math.FMA(-rough, n, s.sum.high)+s.sum.low)/n)
}

// apart returns how far o's mean lies above s's. Swapping them changes only the sign.
func (s *spread) apart(o *spread) float64 {
	from, to := s.mean(), o.mean()
	return (to.high - from.high) + (to.low - from.low)
}

// leverage is what the product of two distances between the sets' means adds to the products of their union.
func (s *spread) leverage(o *spread) float64 {
	return float64(s.n) * float64(o.n) / (float64(s.n) + float64(o.n))
}

// merge adds other values. Both orders give the same bits.
func (s *spread) merge(o *spread) {
	if o.n == 0 {
		return
	}
	if s.n == 0 {
		*s = *o
		return
	}
	s.squares += o.squares
	if apart := s.apart(o); apart != 0 {
		s.squares += max(float64(apart*apart*s.leverage(o)), leastSquares)
	}
	highs, lows := twoSum(s.sum.high, o.sum.high), twoSum(s.sum.low, o.sum.low)
	middle := twoSum(highs.low, lows.high)
	s.sum = twoSum(highs.high, middle.high)
	s.lost = float64(grow(s.lost + o.lost + math.Abs(lows.low) + math.Abs(middle.low)))
	s.n += o.n
}

// pair is the two cells of a correlation, which describe the same records.
type pair [2]spread

func (p *pair) merge(o *pair) {
	products := p[1].products + o[1].products
	if p[0].n > 0 && o[0].n > 0 {
		products += float64(p[0].apart(&o[0]) * p[1].apart(&o[1]) * p[0].leverage(&o[0]))
	}
	p[0].merge(&o[0])
	p[1].merge(&o[1])
	p[1].products = products
}

// truncated rounds toward 0, which keeps the exponent.
func truncated(x float64, precision uint) float64 {
	return math.Float64frombits(math.Float64bits(x)&^(1<<(mantissaBits-precision)-1)) + 0
}

// rounded returns the spread as it travels. Rounding it again changes nothing.
func (s spread) rounded(limits mesh.Range) spread {
	s.squares, s.products = truncated(s.squares, spreadPrecision), truncated(s.products, spreadPrecision)
	if cancels(limits) {
		s.lost = floatOf(-floorCode(-s.lost, 0), 0)
		return s
	}
	s.lost = 0
	if s.squares > leastSquares && s.sum.high != 0 {
		deviations := (math.Ilogb(float64(s.n)) + math.Ilogb(s.squares)) >> 1 // the exponent of n deviations, or less
		if precision := spreadPrecision + max(math.Ilogb(s.sum.high)-deviations, 0); precision < mantissaBits {
			s.sum = wide{high: truncated(s.sum.high, uint(precision))}
		}
	}
	return s
}

// bounded is what a spread proves of its values, if it has any.
type bounded struct{ mean, squares interval }

// looseness bounds the relative error of squares after so many roundings: 3 grains each, with room for compounding and for floats.
// That of products is as much of the root of both cells' squares.
func looseness(roundings uint32) float64 {
	if share := 6 * grain * float64(roundings); share < 0.25 {
		return share
	}
	return math.Inf(1)
}

func (s *spread) bounds(limits mesh.Range, roundings uint32) bounded {
	mean := s.mean().high
	if s.squares == 0 {
		return bounded{mean: interval{mean, mean}}
	}
	n, loose := float64(s.n), looseness(roundings)
	reach := float64(loose*s.squares) + float64(2*n*leastSquares)
	b := bounded{squares: interval{max(s.squares-reach, 0), s.squares + reach}}
	drift := float64(loose/4*min(math.Abs(mean), math.Sqrt(b.squares.high/n))) + s.lost/n
	if cancels(limits) {
		drift = s.lost / n
	}
	if s.sum.high != 0 || s.lost != 0 {
		drift = float64(grow(drift)) + float64(4*roundoff*math.Abs(mean)) + leastSquares
	}
	b.mean = around(mean, drift, drift).within(limits)
	return b
}

func (i interval) within(limits mesh.Range) interval {
	return interval{max(i.low, limits.Min), min(i.high, limits.Max)}
}
