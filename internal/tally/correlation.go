package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// With the claimed means and covariance c, Dxy = Σ((x-mx)(y-my) - c) is linear in a vector's slots, and the true
// covariance is c + Dxy/n less the product of the two means' drifts. With these units, of a variance and of the product
// of the deviations, a correlation r is off by at most (r + 0.015 + 0.07²)/(1 - 0.021 - 0.07²) - r < 0.05.
const (
	pairVarianceUnit = 0.021
	covarianceUnit   = 0.015
	// leastPairDeviation replaces leastDeviation, since the sum of products is a plain float.
	leastPairDeviation = 0x1p-17
	// Its rounding grows with the product of both fields' sizes, each in its own deviations. Up to mostPairSize, one may have more than its share.
	mostPairSize = 0x1p32
)

// lopsided reports whether one field varies too little for leastPairDeviation, as Unix times do, and the other makes up for it.
// The claim then has finer units, and says so by a count of 0 in its first cell. Release b1624841 would report in the coarse ones,
// but that count is so far out that its mixers leave the class without a bound.
func lopsided(x, y *moments) bool {
	size := func(m *moments) float64 {
		mean, variance := m.meanAndVariance()
		return math.Sqrt(1 + mean*mean/variance)
	}
	return max(size(x), size(y))*leastPairDeviation > 1 && size(x)*size(y) <= mostPairSize
}

func (w *bitWriter) claimOfPair(x, y *moments, scale float64, t *table) {
	if lopsided(x, y) {
		w.claimOf(x, 0, t.Field.Range)
	} else {
		w.claimOf(x, scale, t.Field.Range)
	}
	w.claimOf(y, scale, t.With.Range)
	w.claimOfCovariance(x, y)
}

func (r *bitReader) claimedPair(p claimedPair, t *table) {
	*p.x, *p.y = r.claimedMoments(), r.claimedMoments()
	p.y.covariance = r.float(variancePrecision, mostMean*mostMean)
	least := leastPairDeviation
	if p.x.n == 0 && p.y.n > 0 {
		p.x.n, least = p.y.n, leastDeviation
	}
	p.x.setUnits(t, t.Field.Range, least)
	p.y.setUnits(t, t.With.Range, least)
}

// covarianceOf may return anything, NaN too, as meanAndVariance may.
func covarianceOf(x, y *moments) float64 {
	meanX, _ := x.meanAndVariance()
	meanY, _ := y.meanAndVariance()
	return y.products/y.n.value() - meanX*meanY
}

// describePairs is describesValues for the two cells of a pair, with their covariance.
func describePairs(x, y *moments) bool {
	return x.describesValues() && y.describesValues() && math.Abs(covarianceOf(x, y)) <= mostMean*mostMean
}

func (w *bitWriter) halfOfProducts(x, y *moments) {
	raw := !describePairs(x, y)
	w.flag(raw)
	if raw {
		w.rawHalf(wide{high: y.products}, y.n)
	} else {
		w.float(covarianceOf(x, y), variancePrecision)
	}
}

// products reads the sum of products that goes with two cells that were just read.
func (r *bitReader) products(x, y *moments) float64 {
	if r.flag() {
		return r.rawHalf().high
	}
	products := float64(y.n.high * r.float(variancePrecision, mostMean*mostMean))
	if x.n.high != 0 {
		products += float64(x.sum.high / x.n.high * y.sum.high)
	}
	r.require(math.Abs(products) <= mostSquares)
	return products
}

func (w *bitWriter) claimOfCovariance(x, y *moments) {
	covariance := covarianceOf(x, y)
	if !(math.Abs(covariance) <= mostMean*mostMean) {
		covariance = 0
	}
	w.float(covariance, variancePrecision)
}

// claimedPair is a candidate's claim about two fields, over the records that have both.
type claimedPair struct{ x, y *claimedMoments }

func (c *Candidate) pair(t *table) claimedPair {
	return claimedPair{&c.moments[t.start], &c.moments[t.start+1]}
}

// varies reports whether both fields are claimed to vary. Otherwise they have no correlation.
func (p claimedPair) varies() bool { return p.x.mark.kind == markMixed && p.y.mark.kind == markMixed }

// unit returns the unit of Dxy.
func (p claimedPair) unit() float64 {
	return covarianceUnit * p.x.deviation * p.y.deviation * p.y.fewest()
}

func (p claimedPair) residual(x, y *moments) float64 {
	if !p.varies() {
		return 0
	}
	n := y.n.value()
	return math.Abs(y.products-p.x.mean*y.sum.value()-p.y.mean*(x.sum.value()-p.x.mean*n)-p.y.covariance*n) / p.unit()
}

// correlations returns those of a field's correlations that may exist, or nil.
func (c report) correlations(f *mesh.Field) (numbers map[string]Number) {
	for _, name := range f.Correlate {
		r, mayExist := c.correlation(mesh.PairSum(f, c.layout.questions.Field(name)))
		if !mayExist {
			continue
		}
		if numbers == nil {
			numbers = make(map[string]Number, len(f.Correlate))
		}
		numbers[name] = r
	}
	return numbers
}

func (c claim) correlation(s mesh.Sum) (r Number, mayExist bool) {
	t := c.layout.table(s)
	p, bound := c.pair(t), c.boundOf(t, 0)
	return p.correlation(bound, t), p.varies() || math.IsInf(bound[t.grade.spread], 1)
}

func (p claimedPair) correlation(bound Gap, t *table) Number {
	x, y := p.x.prove(bound, t.grade, t.Field.Range), p.y.prove(bound, t.grade, t.With.Range)
	if !(x.variance.low > 0 && y.variance.low > 0) {
		return Number{}
	}
	reach := grow(bound[t.grade.spread]*p.unit()/float64(y.count.Sure)+x.drift*y.drift) + 4*slack*x.size*y.size
	covariance := around(p.y.covariance, reach, reach)
	perDeviations := func(vx, vy float64) float64 { return 1 / (math.Sqrt(vx) * math.Sqrt(vy)) }
	r := covariance.times(interval{
		shrink(perDeviations(x.variance.high, y.variance.high)),
		grow(perDeviations(x.variance.low, y.variance.low)),
	})
	return correlationTolerance.serve(interval{max(r.low, -1), min(r.high, 1)}, p.y.covariance*perDeviations(p.x.variance, p.y.variance))
}
