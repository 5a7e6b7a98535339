package tally

import (
	"math"
	"slices"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// fitTolerance is of R², of a coefficient, or of the coefficient that would by itself explain the target's deviation.
const fitTolerance = 0.05 * (1 - 1e-9)

// fit is what a bound proves of a regression: the true means of z·zᵀ are off by at most cross and shape.
type fit struct {
	*claimedRegression
	cross, shape float64
}

func (l *Layout) fieldsOf(r regression) (fields []*mesh.Field) {
	for _, variable := range r.variables {
		fields = append(fields, l.questions.Fields[variable])
	}
	return fields
}

func (c claim) fitted(i int) (claimed *claimedRegression, count Count, gap float64) {
	claimed, gap = &c.regressions[i], c.boundOver(c.layout.fieldsOf(c.layout.regressions[i])...)[classDetail]
	return claimed, detail.bounds(claimed.n, gap).orMore(c.doubted.regressions[i][0]), gap
}

// fit reports whether the bound proves that the regression has one solution.
func (c report) fit(i int) (f fit, ok bool) {
	claimed, count, gap := c.fitted(i)
	if claimed.white == nil || count.Sure < uint64(c.layout.questions.MinGroup()) {
		return f, false
	}
	gains := gainsOf(claimed.white)
	others, gap := norm(gains[:len(gains)-1]), gap*max(claimed.n, 1)/float64(count.Sure)
	f = fit{claimed, gap*crossUnit + 4*slack*others*gains[len(gains)-1], gap*shapeUnit + 4*slack*dot(gains, gains)}
	return f, f.shape < 0.5
}

// at bounds the fitted function at u, which is a record's (1, features), or a unit vector for one coefficient.
// In white terms the true fit differs from the claim by M⁻¹·b, where |b| ≤ cross and M is within shape of the identity.
func (f fit) at(u []float64) interval {
	z, last := make([]float64, len(u)), f.white.row(len(u))
	for i := range z {
		z[i] = dot(f.white.row(i), u)
	}
	reach := grow(norm(z) * f.cross / (1 - f.shape) / math.Abs(last[len(u)]))
	return around(-dot(last, u)/last[len(u)], reach, reach)
}

// r2 bounds explained/(explained + unexplained), given the target's row of W's inverse.
func (f fit) r2(target []float64) interval {
	last, moved := len(target)-1, f.cross/(1-f.shape)
	slopes := norm(target[1:last]) / math.Abs(target[last])
	least, most := max(slopes-moved, 0), slopes+moved
	explained := interval{least * least * (1 - f.shape), most * most * (1 + f.shape)}
	unexplained := interval{max(f.errors-f.shape-f.cross*moved, 0), f.errors + f.shape}
	return interval{shrink(explained.low / (explained.low + unexplained.high)), min(grow(explained.high/(explained.high+unexplained.low)), 1)}
}

// coefficients returns the intercept and then each feature's, or nil unless all meet their tolerance.
func (f fit) coefficients(factor triangle) []Number {
	numbers := make([]Number, factor.rows()-1)
	deviation := func(i int) float64 { return norm(factor.row(i)[1:]) }
	serve := func(i int, scale float64) Number {
		u := make([]float64, len(numbers))
		u[i] = 1
		return tolerance{relative: fitTolerance, absolute: fitTolerance * scale}.serve(f.at(u), f.at(u).middle())
	}
	ofIntercept := deviation(len(numbers))
	for i := 1; i < len(numbers); i++ {
		scale := deviation(len(numbers)) / deviation(i)
		numbers[i], ofIntercept = serve(i, scale), ofIntercept+scale*math.Abs(factor.row(i)[0])
	}
	if numbers[0] = serve(0, ofIntercept); slices.Contains(numbers, Number{}) {
		return nil
	}
	return numbers
}

func (c report) regression(i int) tidepool.Regression {
	r := c.layout.regressions[i]
	_, count, gap := c.fitted(i)
	f, ok := c.fit(i)
	out := tidepool.Regression{Target: r.Target, Count: count.serve(countTolerance), Coefficients: map[string]Number{}}
	numbers := make([]Number, 1+len(r.Features))
	if ok {
		factor := f.white.inverse()
		r2 := f.r2(factor.row(len(numbers)))
		claimed := fit{claimedRegression: f.claimedRegression}.r2(factor.row(len(numbers)))
		out.R2 = tolerance{absolute: fitTolerance}.serve(r2, claimed.high)
		copy(numbers, f.coefficients(factor))
	}
	out.Intercept = numbers[0]
	for j, name := range r.Features {
		out.Coefficients[name] = numbers[j+1]
	}
	switch {
	case count.most() < uint64(c.layout.questions.MinGroup()):
		out.Omitted = tidepool.OmittedMinGroup
	case !out.Intercept.Served && gap <= 1:
		out.Omitted = tidepool.OmittedIllConditioned
	}
	return out
}

// Fitted bounds what one of the questions' regressions gives for the values of its features. It is refused if the coefficients are.
func (l *Layout) Fitted(r *mesh.Regression, t Totals, features []float64) Number {
	f, ok := l.report(t).fit(slices.IndexFunc(l.regressions, func(each regression) bool { return each.Name == r.Name }))
	if !ok || f.coefficients(f.white.inverse()) == nil {
		return Number{}
	}
	bounds := f.at(append([]float64{1}, features...))
	return tolerance{absolute: math.MaxFloat64}.serve(bounds, bounds.middle())
}
