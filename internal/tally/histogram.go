package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

func serveBins(counts []Count) []Number {
	numbers := make([]Number, len(counts))
	for i, c := range counts {
		numbers[i] = c.serve(binTolerance)
	}
	return numbers
}

func (c report) addHistogram(figures *FieldFigures, s mesh.Sum, row int) {
	f := s.Field
	figures.Histogram = &Histogram{Edges: f.Histogram, Counts: serveBins(c.counts(s, row))}
	figures.Percentiles = make(map[string]Span, len(f.Percentiles))
	for _, p := range f.Percentiles {
		figures.Percentiles[mesh.Number(p).String()] = c.binnedPercentile(s, row, p)
	}
	figures.Median = new(c.binnedPercentile(s, row, 50))
}

// hundredths returns a percentage, which has at most two decimals, in parts of 10,000.
func hundredths(percent float64) uint64 { return uint64(math.Round(percent * 100)) }

// rankOf returns the place of the p-th percentile among n values in order, from 1.
func rankOf(p float64, n uint64) uint64 { return (hundredths(p)*n + 9_999) / 10_000 }

// percentile bounds the least value that at least p% of the values do not exceed.
// That is one bin, unless doubt can move it; more than two are refused.
func percentile(f *mesh.Field, edges mesh.Edges, bins []Count, p float64) Span {
	if first, last, ok := percentileBins(bins, p); ok {
		return spanOfBins(f, edges, first, last)
	}
	return Span{}
}

func spanOfBins(f *mesh.Field, edges mesh.Edges, first, last int) Span {
	return Span{Low: edges.Span(first, f.Range).Min, High: edges.Span(last, f.Range).Max, Served: true}
}

func percentileBins(bins []Count, p float64) (first, last int, ok bool) {
	all := Total(bins)
	if all.Sure == 0 {
		return 0, 0, false
	}
	reaches := func(part, whole uint64) bool { return part >= rankOf(p, whole) }
	lowest, upTo := -1, Count{}
	for bin, c := range bins {
		upTo = upTo.plus(c)
		if lowest < 0 && reaches(upTo.most(), all.Sure+upTo.Doubt) {
			lowest = bin
		}
		if reaches(upTo.Sure, all.most()-upTo.Doubt) {
			return lowest, bin, bin-lowest <= 1
		}
	}
	return 0, 0, false
}
