package tally

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
)

// claimedSketch is a candidate's claim about a sketch. Every router gets it, so it tells apart only the buckets
// that a figure may fall in. Cuts divide the buckets into one more segment than there are cuts.
type claimedSketch struct {
	// cuts holds the first bucket of each segment but the first.
	cuts []bucket
	// below holds the number of values before each cut, and n that of all.
	below []float64
	n     float64
}

// rankMargin is the gap up to which a figure stays among the buckets that are told apart.
const rankMargin = 2

// trimmed returns how many of n values are left out at each end.
func trimmed(percent float64, n uint64) uint64 { return hundredths(percent) * n / 10_000 }

// ranksNeeded returns the places, among about n values in order, that a field's figures may depend on.
func ranksNeeded(f *mesh.Field, n float64) (ranks []interval) {
	near := func(first, last float64) interval {
		margin := rankMargin * sketched.unit(min(first, n-first))
		return interval{first - margin, last + margin}
	}
	for _, p := range f.SketchedPercentiles() {
		rank := float64(rankOf(p, uint64(n)))
		ranks = append(ranks, near(rank, rank))
	}
	if f.Trim > 0 {
		out := float64(trimmed(f.Trim, uint64(n)))
		ranks = append(ranks, near(out+1, n-out))
	}
	return ranks
}

// claimOfSketch writes the cuts and, if there are any, the count of each segment.
func (w *bitWriter) claimOfSketch(s sketch, scale float64, f *mesh.Field, weight float64) {
	n := 0.0
	for _, count := range s.counts {
		n += wholeCount(count * scale)
	}
	var cuts []bucket
	ranks, segments, before := ranksNeeded(f, n), []float64{0}, 0.0
	for i, b := range s.buckets {
		count := wholeCount(s.counts[i] * scale)
		needed := count > 0 && slices.ContainsFunc(ranks, func(r interval) bool { return r.low <= before+count && before+1 <= r.high })
		if needed && (len(cuts) == 0 || cuts[len(cuts)-1] < b) {
			cuts, segments = append(cuts, b), append(segments, 0)
		}
		last := &segments[len(segments)-1]
		*last, before = wholeCount(*last+count), before+count
		if needed {
			cuts, segments = append(cuts, b+1), append(segments, 0)
		}
	}
	if w.buckets(cuts); len(cuts) > 0 {
		w.claimOfCounts(segments, 1, sketched.precision, weight)
	}
}

func (r *bitReader) claimedSketch(weight float64) claimedSketch {
	cuts := r.buckets(nil, 2*mesh.MaxNumbers, lastBucket+1)
	if len(cuts) == 0 {
		return claimedSketch{}
	}
	upTo, n := make([]float64, len(cuts)+1), 0.0
	r.claimedCounts(upTo, 1, sketched.precision, weight)
	for i, count := range upTo {
		n = wholeCount(n + r.wholeCount(count))
		upTo[i] = n
	}
	return claimedSketch{cuts, upTo[:len(cuts)], n}
}

// residual is the greatest of those of the number of values, and of the numbers on either side of each cut.
func (c *claimedSketch) residual(s sketch, token float64) float64 {
	off := func(held, claimed float64) float64 { return math.Abs(held-token*claimed) / sketched.unit(claimed) }
	n := 0.0
	for _, count := range s.counts {
		n += count
	}
	worst, below, next := off(n, c.n), 0.0, 0
	for i, cut := range c.cuts {
		for ; next < len(s.buckets) && s.buckets[next] < cut; next++ {
			below += s.counts[next]
		}
		worst = max(worst, off(below, c.below[i]), off(n-below, c.n-c.below[i]))
	}
	return worst
}

// prove returns what a gap proves of the values, of which those in doubted may be missing from the claim.
func (c *claimedSketch) prove(gap float64, doubted sketch, limits mesh.Range) distribution {
	doubts := 0.0
	for _, count := range doubted.counts {
		doubts += count
	}
	d := distribution{count: sketched.bounds(c.n, gap).orMore(doubts)}
	if d.count.Sure == 0 {
		return d
	}
	low, doubtsBelow, next := limits.Min, 0.0, 0
	for i, cut := range c.cuts {
		for ; next < len(doubted.buckets) && doubted.buckets[next] < cut; next++ {
			doubtsBelow += doubted.counts[next]
		}
		d.segments = append(d.segments, segment{
			values: interval{low, min((cut - 1).high(), limits.Max)},
			upTo:   sketched.bounds(c.below[i], gap).orMore(doubtsBelow),
			above:  sketched.bounds(c.n-c.below[i], gap).orMore(doubts - doubtsBelow),
		})
		low = max(cut.low(), limits.Min)
	}
	d.segments = append(d.segments, segment{values: interval{low, limits.Max}, upTo: d.count})
	return d
}
