package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// With the claimed mean m and variance v, let D1 = Σ(x-m) and D2 = Σ((x-m)² - v) over the n true values. Both are
// linear in a vector's slots, and the true mean and variance are m + D1/n and v + D2/n - (D1/n)².
const (
	// meanUnit of the mean bounds D1/n for the mean's sake: 1/(1-0.0098) < 1.01.
	meanUnit = 0.0098
	// centreUnit of the deviation bounds D1/n for the variance's sake, and varianceUnit of the variance
	// bounds D2/n: 1/(1 - 0.042 - 0.07²) < 1.05.
	centreUnit   = 0.07
	varianceUnit = 0.042

	// Where values can cancel, a mean counts as at least leastMean deviations when its unit is set, and any
	// deviation as at least leastDeviation of the mean. A smaller mean has a second unit (fine.go), and a smaller variance is refused alone.
	leastMean      = 0x1p-6
	leastDeviation = 0x1p-35
	// leastScale keeps units and their squares clear of underflow.
	leastScale = 1e-140

	// slack covers floating-point rounding, as a share of the magnitudes added: 8,000 roundings in a row.
	slack = 0x1p-40
)

// claimedMoments is a candidate's claim about some values.
type claimedMoments struct {
	n, mean, variance float64
	mark              mark
	// covariance is claimed in the second cell of a pair.
	covariance float64
	// doubted is how many more values there may be than the bound allows for.
	doubted float64
	// The units of n, of D1 for the mean, of D1 for the variance, and of D2.
	countUnit, meanUnit, centreUnit, varianceUnit float64
	// deviation is the one that sets them.
	deviation float64
	// fineUnit is a second unit of D1, or 0. It applies if fine is set.
	fineUnit float64
	fine     bool
}

// fewest returns the least that n can be at a gap of 1, if there are any values.
func (c *claimedMoments) fewest() float64 { return max(c.n-math.Floor(c.countUnit), 1) }

// cancels reports whether values within the limits can have both signs.
func cancels(limits mesh.Range) bool { return limits.Min < 0 && limits.Max > 0 }

// setUnits takes the deviation as at least some share of the mean.
func (c *claimedMoments) setUnits(t *table, limits mesh.Range, least float64) {
	c.countUnit = t.grade.unit(c.n)
	c.deviation = max(math.Sqrt(c.variance), least*math.Abs(c.mean), leastScale)
	c.fineUnit = c.fineUnitFor(t, limits)
	n, deviation, size := c.fewest(), c.deviation, max(math.Abs(c.mean), leastScale)
	if cancels(limits) {
		size = max(size, leastMean*deviation)
	}
	c.meanUnit, c.centreUnit, c.varianceUnit = meanUnit*size*n, centreUnit*deviation*n, varianceUnit*deviation*deviation*n
	if t.Kind == mesh.SumPair {
		c.meanUnit, c.varianceUnit = c.centreUnit, pairVarianceUnit*deviation*deviation*n
	}
}

// widen raises g to the residuals of m, but for that of their count.
func (c *claimedMoments) widen(g *Gap, in grade, m *moments) {
	switch {
	case c.mark.join(m.mark) != c.mark:
		g[in.mean], g[in.spread] = math.Inf(1), math.Inf(1)
	case c.mark.kind == markMixed:
		n := m.n.value()
		d1, d2 := m.about(c.mean)
		d2 -= c.variance * n
		// Values far beyond the claimed scale may cancel in the sum, and round others away. Their squares still show them.
		off := math.Abs(d1) + slack*math.Sqrt(math.Abs(d2)*max(math.Abs(n), 1))
		if c.fine {
			g[classDetail] = max(g[classDetail], off/c.fineUnit)
		}
		g[in.mean] = max(g[in.mean], off/c.meanUnit)
		g[in.spread] = max(g[in.spread], off/c.centreUnit, math.Abs(d2)/c.varianceUnit)
	}
}

// proven is what a bound proves of some values, if there are any.
type proven struct {
	count          Count
	mean, variance interval
	// drift bounds the distance from the claimed mean to the true one.
	drift float64
	// size is the values' root mean square, from which the slack for rounding follows.
	size float64
}

// sum bounds the sum of the values.
func (p proven) sum() interval {
	if p.count.Sure == 0 {
		return anything
	}
	return p.mean.times(interval{float64(p.count.Sure), float64(p.count.most())})
}

// snap narrows the mean if only one sum with so many decimal places is within its bounds.
func (p *proven) snap(places uint8) {
	// A stored value is within a roundoff of its decimal, and so their mean is within one of their root mean square.
	rounding := 8 * roundoff * (math.Sqrt(p.variance.high) + max(-p.mean.low, p.mean.high))
	sum, scale := p.sum(), math.Pow10(int(places))
	reach := 2 * rounding * float64(p.count.most())
	digits := math.Ceil((sum.low - reach) * scale)
	if digits != math.Floor((sum.high+reach)*scale) {
		return
	}
	if places == 0 && digits == 0 { // whole numbers are stored exactly
		p.mean = interval{}
		return
	}
	mean := interval{digits, digits}.times(interval{1 / scale / float64(p.count.most()), 1 / scale / float64(p.count.Sure)})
	p.mean = interval{mean.low - rounding, mean.high + rounding}
}

var anything = interval{math.Inf(-1), math.Inf(1)}

func (c *claimedMoments) prove(bound Gap, in grade, limits mesh.Range) proven {
	p := proven{count: in.bounds(c.n, bound[in.count]).orMore(c.doubted), mean: anything, variance: anything, drift: math.Inf(1)}
	if p.count.Sure == 0 || math.IsInf(min(bound[in.mean], bound[in.spread]), 1) {
		return p
	}
	if c.mark.kind != markMixed {
		p.mean, p.variance, p.drift = interval{c.mean, c.mean}, interval{}, 0
		return p
	}
	// Rounding is a share of the sums, so a mean's share of it is greatest if the values are fewest.
	n := float64(p.count.Sure)
	p.size = math.Sqrt((c.mean*c.mean + c.variance) * max(c.n/n, 1))
	d1 := min(bound[in.mean]*c.meanUnit, bound[in.spread]*c.centreUnit)
	if c.fine {
		d1 = min(d1, bound[classDetail]*c.fineUnit)
	}
	p.drift = grow(d1/n) + slack*p.size + underflow
	p.mean = around(c.mean, p.drift, p.drift)
	p.mean = interval{max(p.mean.low, limits.Min), min(p.mean.high, limits.Max)}
	// The sums are wide, so their rounding is the square of a float's.
	rounding := 4 * slack * (c.variance*max(c.n/n, 1) + slack*p.size*p.size)
	reach := grow(bound[in.spread]*c.varianceUnit/n) + rounding + underflow*underflow
	p.variance = around(c.variance, grow(reach+p.drift*p.drift), reach)
	p.variance.low = max(p.variance.low, 0)
	if c.mark.places != anyPlaces {
		p.snap(c.mark.places)
	}
	return p
}
