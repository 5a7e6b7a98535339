package tally

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
)

// The classes of slot. Each has a bound of its own, so that a slow class does not hold back the others.
const (
	classCount  = iota // the weight, and the counts behind fields' counts and fractions
	classMean          // means
	classSpread        // variances, correlations and plausible means
	classDetail        // model counts, histograms, sketches and breakdowns

	// Classes is the number of classes.
	Classes
)

// Gap is a distance from a candidate for each class, in units such that 1 just meets the figures' tolerances.
type Gap [Classes]float64

// Core returns the greatest gap among the classes that the count, the means and the fractions need.
func (g Gap) Core() float64 { return max(g[classCount], g[classMean]) }

// grade says how closely a table's counts must be known, and in which classes its slots are.
type grade struct {
	count, mean, spread int
	// tolerance is the share of a count by which it may be off at a gap of 1.
	tolerance float64
	// precision is the bits of mantissa that a count has on the wire. Rounding then costs at most 0.04 of a unit.
	precision uint
}

var (
	// A fraction divides two counts and must be within 1%: 1.0049/0.9951 < 1.01.
	headline = grade{classCount, classMean, classSpread, 0.0049, 12}
	// Other counts must be within 5% of the truth: 1/(1-0.047) < 1.05.
	detail = grade{classDetail, classDetail, classDetail, 0.047, 8}
	// A breakdown's sums and fractions need its counts as closely as the mesh's do.
	breakdown = grade{classDetail, classDetail, classDetail, headline.tolerance, headline.precision}
	// A sketch's counts on either side of an edge place the median to a quarter of a percent of the values.
	// A bucket there holds more than that, unless their logarithm has a deviation of over 7.
	sketched = breakdown
	// The counts behind correlations and plausible means are not served.
	derived = grade{classSpread, classSpread, classSpread, detail.tolerance, headline.precision}
)

func gradeOf(s mesh.Sum) grade {
	own := s.Kind == mesh.SumMoments || s.Field.Kind == mesh.KindCategory
	switch {
	case s.Kind == mesh.SumSketch:
		return sketched
	case s.Kind == mesh.SumScore:
		return detail
	case s.By == nil && own:
		return headline
	case s.By == nil && s.Kind.HoldsMoments():
		return derived
	case own && slices.Contains(s.Field.By, s.By.Name):
		return breakdown
	}
	return detail
}

// unit returns the unit of a count that is claimed to be n. Both the claim and the truth are whole
// numbers, so a distance just short of the next whole number costs nothing.
func (g grade) unit(n float64) float64 { return math.Floor(g.tolerance*n) + 0.95 }

// joiningUnit is such that the widest gap which still serves a count of n puts the joining out by at most 1% of n.
func joiningUnit(n float64) float64 {
	const tolerance = 0.01
	return headline.unit(n) * (math.Floor(tolerance*n) + 1) / (math.Floor(countTolerance.relative*n) + 1)
}

// bounds returns the whole numbers within so many units of n.
func (g grade) bounds(n, gap float64) Count {
	// The slack covers the rounding of every addition in a pass, and is far less than one router.
	reach := math.Floor(gap*g.unit(n) + slack*MaxWeight)
	low, high := max(n-reach, 0), min(n+reach, MaxWeight)
	return Count{Sure: uint64(low), Doubt: uint64(high - low), Likely: uint64(n)}
}
