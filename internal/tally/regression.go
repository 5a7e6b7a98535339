package tally

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
)

// A regression mixes G = Σ u·uᵀ, where u = (1, features, target). A candidate claims a triangular W under which
// the records are white: the mean of z·zᵀ, with z = W·u, is the identity. W's last row then holds the fit, and the last z is
// its error. The distance from that is linear in G, and as quick to mix however the features are scaled or correlated.
// See journal/linear-regression.md.
const (
	// crossUnit is of the norm of the error's mean products with the other z, which move the coefficients.
	crossUnit = 0.005
	// shapeUnit is of the Frobenius norm of all other entries.
	shapeUnit = 0.04
	// A row's gain is how many times its terms exceed their sum. At mostGain, slack takes a tenth of crossUnit.
	mostGain = 0x1p14
	// whitePrecision is the bits that W has beyond those that its gain cancels.
	whitePrecision = 14
	gainBits       = 4
	// leastPivot keeps a perfect fit's W finite, as a share of the target's mean square. zeroPivot does so if that is 0.
	leastPivot, zeroPivot = 0x1p-40, 0x1p-100
	// mostWhite keeps W's squares finite.
	mostWhite = 0x1p400
)

// regression is one's place in a layout. variables index the questions' fields.
type regression struct {
	*mesh.Regression
	variables []int
}

func regressionsOf(q *mesh.Questions) (all []regression) {
	for _, r := range q.Regressions {
		placed := regression{Regression: r}
		for _, name := range r.Variables() {
			placed.variables = append(placed.variables, slices.Index(q.Fields, q.Field(name)))
		}
		all = append(all, placed)
	}
	return all
}

// addTo adds a record's products, if it has every variable.
func (r regression) addTo(sums triangle, readings []reading) {
	u := [mesh.MaxRegressors + 2]float64{1}
	for i, field := range r.variables {
		if u[i+1] = readings[field].x; !readings[field].present {
			return
		}
	}
	for i := range sums.rows() {
		for j := range i + 1 {
			sums.row(i)[j] += u[i] * u[j]
		}
	}
}

// halfOfRegressions writes every bit of each sum, since the fit lies in their differences.
func (w *bitWriter) halfOfRegressions(v *Vector) {
	for _, sums := range v.regressions {
		for _, sum := range sums {
			if math.Abs(sum) < 0x1p-1000 {
				sum = 0
			}
			w.float(within(sum/2, mostSquares), mantissaBits)
		}
	}
}

func (r *bitReader) halfOfRegressions(l *Layout, v *Vector, sign float64) {
	for i, each := range l.regressions {
		for j := range each.Products() {
			if sum := r.float(mantissaBits, mostSquares); v != nil {
				v.regressions[i][j] += sign * sum
			}
		}
	}
}

// gainsOf returns the gain of each of W's rows. A variable's root mean square is the norm of its row in W's inverse.
func gainsOf(white triangle) []float64 {
	factor, gains := white.inverse(), make([]float64, white.rows())
	for i := range gains {
		for j, x := range white.row(i) {
			gains[i] += math.Abs(x) * norm(factor.row(j))
		}
	}
	return gains
}

// whiten returns the claim of some sums, but for its count, and the bits of mantissa that its W needs.
func whiten(sums triangle) (claimed claimedRegression, precision uint) {
	factor, last := sums.factor(1/sums[0], leastPivot), sums.rows()-1
	if sums.row(last)[last] == 0 {
		factor.row(last)[last] = zeroPivot
	}
	white := factor.inverse()
	// The error of a near-perfect fit is scaled to less than 1, or rounding would swamp it.
	excess := max(2*gainsOf(white)[last]/mostGain, 1)
	for j := range white.row(last) {
		white.row(last)[j] /= excess
	}
	gain, errors := slices.Max(gainsOf(white)), sums.between(white.row(last), white.row(last))/sums[0]
	if sound := gain <= mostGain && norm(white) <= mostWhite/2 && math.Abs(errors) < 2; !sound {
		return claimedRegression{}, 0
	}
	return claimedRegression{white: white, errors: min(max(errors, 0), 1)}, whitePrecision + uint(max(math.Ilogb(gain), 0))
}

// claimOfRegression writes the count and, unless the sums are ill-conditioned, W and the mean square of the last z.
func (w *bitWriter) claimOfRegression(sums triangle, scale float64) {
	w.float(wholeCount(sums[0]*scale), headline.precision)
	claimed, precision := whiten(sums)
	if w.flag(claimed.white != nil); claimed.white == nil {
		return
	}
	w.put(uint64(precision-whitePrecision), gainBits)
	for _, x := range claimed.white[1:] {
		w.float(x, precision)
	}
	w.float(claimed.errors, variancePrecision)
}

// claimedRegression has only a count if the sums seemed ill-conditioned.
type claimedRegression struct {
	n     float64
	white triangle
	// errors is the mean square of the last z, where that of the others is 1.
	errors float64
}

func (r *bitReader) claimedRegression(products int) claimedRegression {
	c := claimedRegression{n: r.wholeCount(r.float(headline.precision, mostCount))}
	if !r.flag() {
		return c
	}
	precision := whitePrecision + uint(r.get(gainBits))
	for c.white = append(c.white, 1); len(c.white) < products; {
		c.white = append(c.white, r.float(precision, mostWhite))
	}
	c.errors = math.Abs(r.float(variancePrecision, 1))
	return c
}

// shift is the residual of some sums, but for that of their count.
func (c *claimedRegression) shift(sums triangle) float64 {
	var cross, shape float64
	last := c.white.rows() - 1
	for i := range last + 1 {
		for j := range i {
			if x := sums.between(c.white.row(i), c.white.row(j)); i == last {
				cross += x * x
			} else {
				shape += 2 * x * x
			}
		}
		claimed := sums[0]
		if i == last {
			claimed *= c.errors
		}
		x := sums.between(c.white.row(i), c.white.row(i)) - claimed
		shape += x * x
	}
	if gap := max(math.Sqrt(cross)/crossUnit, math.Sqrt(shape)/shapeUnit) / max(c.n, 1); !math.IsNaN(gap) {
		return gap
	}
	return math.Inf(1)
}
