package tally

import "math"

// A count that is kept outside any Vector has the units of a Vector's weight.

// CountGap returns how many units a difference is, for a count that is known as closely as one of n routers.
func CountGap(difference, n float64) float64 { return math.Abs(difference) / headline.unit(n) }

// CountReach returns by how many routers such a count may be off at a gap.
func CountReach(gap, n float64) float64 { return float64(headline.bounds(n, gap).most()) - n }

// CountWithin serves a count that is claimed to be n.
func CountWithin(gap, n float64) Number { return headline.bounds(n, gap).serve(countTolerance) }

// ClassesFor says which classes bound the counts, percentiles and trimmed means, and the means or variances if those are wanted.
func ClassesFor(means, variances bool) [Classes]bool {
	return [Classes]bool{classCount: true, classMean: means, classSpread: variances, classDetail: true}
}

// CountOf serves a count of so many sure routers, with any of the doubted.
func CountOf(sure, doubted uint32) Number {
	return Count{Sure: uint64(sure), Doubt: uint64(doubted), Likely: uint64(sure)}.serve(countTolerance)
}
