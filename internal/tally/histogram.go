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

func addHistogram(figures *FieldFigures, f *mesh.Field, bins []Count) {
	figures.Histogram = &Histogram{Edges: f.Histogram, Counts: serveBins(bins)}
	figures.Percentiles = make(map[string]Span, len(f.Percentiles))
	for _, p := range f.Percentiles {
		figures.Percentiles[mesh.Number(p).String()] = percentile(f, f.Histogram, bins, p)
	}
	figures.Median = new(percentile(f, f.Histogram, bins, 50))
}

// hundredths returns a percentage, which has at most two decimals, in parts of 10,000.
func hundredths(percent float64) uint64 { return uint64(math.Round(percent * 100)) }

// rankOf returns the place of the p-th percentile among n values in order, from 1.
func rankOf(p float64, n uint64) uint64 { return (hundredths(p)*n + 9_999) / 10_000 }

// percentile bounds the least value that at least p% of the values do not exceed.
// That is one bin, unless doubt can move it; more than two are refused.
func percentile(f *mesh.Field, edges mesh.Edges, bins []Count, p float64) Span {
	all := Total(bins)
	if all.Sure == 0 {
		return Span{}
	}
	reaches := func(part, whole uint64) bool { return part >= rankOf(p, whole) }
	lowest, upTo := -1, Count{}
	for bin, c := range bins {
		upTo = upTo.plus(c)
		if lowest < 0 && reaches(upTo.most(), all.Sure+upTo.Doubt) {
			lowest = bin
		}
		if reaches(upTo.Sure, all.most()-upTo.Doubt) {
			if bin-lowest > 1 {
				break
			}
			return Span{Low: edges.Span(lowest, f.Range).Min, High: edges.Span(bin, f.Range).Max, Served: true}
		}
	}
	return Span{}
}
