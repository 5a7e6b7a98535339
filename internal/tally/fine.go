package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// A mean that is small beside its deviation needs a unit that only long mixing meets. A fine candidate
// gives it one in classDetail, so that missing it costs no count, fraction, variance or other mean.
const (
	// zeroUnit leaves an interval under 1e-9, which is always served.
	zeroUnit = 3.5e-10
	// stepUnit of the values' last decimal place leaves one possible sum, wherever within that the claim lies.
	stepUnit = 0.3
)

// fineUnitFor returns the unit of D1 that serves the mean, or 0 if meanUnit does or rounding forbids it.
func (c *claimedMoments) fineUnitFor(t *table, limits mesh.Range) float64 {
	size := math.Abs(c.mean)
	if c.mark.kind != markMixed || t.Kind == mesh.SumPair || !cancels(limits) || size >= leastMean*c.deviation {
		return 0
	}
	n := c.fewest()
	unit := max(meanUnit*size*3/4, zeroUnit) * n // a quarter is left for rounding
	if step := math.Pow10(-int(c.mark.places)); c.mark.places != anyPlaces && size*n < stepUnit*step {
		unit = max(unit, stepUnit*step)
	}
	if slack*c.deviation*n > unit/8 {
		return 0
	}
	return unit
}

// Rough reports whether the candidate has a mean that only a fine one can serve.
func (c *Candidate) Rough() bool {
	for i := range c.moments {
		if c.moments[i].fineUnit > 0 && !c.moments[i].fine {
			return true
		}
	}
	return false
}

// FineCandidate is Candidate, with units that also serve the means near 0.
func (v *Vector) FineCandidate(token float64) []byte { return v.candidate(token, true) }

// fineness reads the bit that ends a fine candidate. Others have only their padding there.
func (r *bitReader) fineness(c *Candidate) {
	if r.peek()&1 == 1 && r.flag() {
		for i := range c.moments {
			c.moments[i].fine = c.moments[i].fineUnit > 0
		}
	}
}
