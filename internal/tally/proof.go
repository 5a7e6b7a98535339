package tally

import "tidepool.example/tidepool/internal/mesh"

// proof is what some Totals prove, before any figure is refused for missing its tolerance.
type proof interface {
	count() Count
	// counts returns one row of a table of counts, and summary one of a table of moments.
	counts(s mesh.Sum, row int) []Count
	summary(s mesh.Sum, row int) summary
	// holders narrows a count of all the routers that have a field.
	holders(f *mesh.Field, counted Count) Count
	// binnedPercentile returns the median or one of the field's percentiles, for a row of its histogram.
	binnedPercentile(s mesh.Sum, row int, percent float64) Span
	// sketched bounds the field's SketchedPercentiles and, if it has one, its trimmed mean.
	sketched(s mesh.Sum, row int) (percentiles []interval, trimmedMean interval)
	correlation(s mesh.Sum) (r Number, mayExist bool)
	// fitted returns the claim of a regression, and the gap between that and the truth.
	fitted(regression int) (claimed *claimedRegression, count Count, gap float64)
	shedRows() int
	// withholding returns a proof that bounds no field's figures.
	withholding() proof
}

// summary is what is proven of some values, with the best estimates.
type summary struct {
	proven
	likelyCount, likelyMean, likelyVariance float64
}

// report turns a proof into figures.
type report struct {
	proof
	layout *Layout
}

func (l *Layout) report(t Totals) report {
	if len(t.rounded) > 0 {
		return report{l.unpack(t), l}
	}
	return report{l.claim(t), l}
}
