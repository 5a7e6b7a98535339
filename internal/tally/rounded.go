package tally

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
)

// unpacked is the proof that rounded totals give. Whatever its slots hold, it is safe to read.
type unpacked struct {
	layout *Layout
	slots
	// withheld fields have no bounds.
	withheld []*mesh.Field
}

func (l *Layout) unpack(t Totals) unpacked {
	p, u := unpacked{layout: l, slots: make(slots, l.totalKeys.end)}, unpacker{rest: t.rounded}
	for w := u.word(); w.key < uint64(len(p.slots)); w = u.word() {
		p.slots[w.key] = w.value
	}
	p.withheld = l.awaitingDate(t.Undated, float64(p.count().Sure), func(f *mesh.Field) float64 {
		if f.Kind == mesh.KindCategory {
			return float64(Total(p.counts(mesh.Sum{Kind: mesh.SumBins, Field: f}, 0)).Likely)
		}
		return float64(p.summary(mesh.Sum{Kind: mesh.SumMoments, Field: f}, 0).count.Likely)
	})
	return p
}

func (p unpacked) count() Count {
	sure := uint64(uint32(p.slots[totalCount] - 1))
	return Count{Sure: sure, Doubt: uint64(uint32(p.slots[totalDoubted])), Likely: sure}
}

func (p unpacked) shedRows() int {
	return int(min(uint64(p.slots[totalShed]), uint64(p.layout.sparseRows)))
}

func (p unpacked) withholding() proof {
	p.withheld = p.layout.questions.Fields
	return p
}

func (p unpacked) bounded(t *table, row int) bool {
	return row < t.keptRows(p.shedRows()) && !overlap(p.withheld, t.Field, t.By, t.With)
}

func (p unpacked) cell(t *table, cell int) Count {
	return t.grid().count(p.slots[totalHead+cell], p.slots[p.layout.totalKeys.doubts+cell])
}

func (p unpacked) counts(s mesh.Sum, row int) []Count {
	t, counts := p.layout.table(s), make([]Count, s.Columns())
	bounded := p.bounded(t, row)
	for i := range counts {
		if counts[i] = p.cell(t, t.start+row*len(counts)+i); !bounded {
			counts[i].Sure, counts[i].Doubt = 0, MaxWeight
		}
	}
	return counts
}

func (p unpacked) holders(f *mesh.Field, counted Count) Count {
	if slices.Contains(p.withheld, f) {
		return counted
	}
	all := p.count()
	fewest, most := fineGrid.step(p.slots[p.layout.totalKeys.lacking+slices.Index(p.layout.questions.Fields, f)])
	low := max(counted.Sure, all.Sure-min(most, all.Sure))
	high := max(min(counted.most(), all.most()-min(fewest, all.Sure)), low)
	return Count{Sure: low, Doubt: high - low, Likely: max(min(counted.Likely, all.Sure-min(fewest, all.Sure), high), low)}
}

func (p unpacked) summary(s mesh.Sum, row int) summary {
	t := p.layout.table(s)
	values := proven{count: Count{Doubt: MaxWeight}, mean: anything, variance: anything}
	if !p.bounded(t, row) {
		return summary{proven: values}
	}
	if values.count = p.cell(t, t.start+row); t.grade == headline {
		values.count = p.holders(t.Field, values.count)
	}
	if values.count.Sure == 0 {
		return summary{proven: values}
	}
	values.mean = p.rangeAt(t, row, 0).interval(meanRangePrecision).within(t.limits(t.start))
	values.variance = p.rangeAt(t, row, 1).interval(varianceRangePrecision)
	return summary{values, float64(values.count.Likely), values.mean.likeliest(), values.variance.likeliest()}
}

// likeliest is 0 if that is possible.
func (i interval) likeliest() float64 {
	if i.low <= 0 && 0 <= i.high {
		return 0
	}
	return i.roundest()
}

func (p unpacked) binnedPercentile(s mesh.Sum, row int, percent float64) Span {
	t, index := p.layout.table(s), slices.Index(s.Field.Percentiles, percent)
	if index < 0 {
		index = len(s.Field.Percentiles)
	}
	words := p.rangeAt(t, row, index)
	first, last := words[rangeLow]-1, words[rangeLow]-1+words[rangeSteps]
	if !p.bounded(t, row) || first < 0 || last < first || last > int64(len(s.Edges)) {
		return Span{}
	}
	return spanOfBins(s.Field, s.Edges, int(first), int(last))
}

func (p unpacked) sketched(s mesh.Sum, row int) (percentiles []interval, trimmedMean interval) {
	t := p.layout.table(s)
	ranges := make([]interval, t.rangesPerRow())
	for i := range ranges {
		if ranges[i] = anything; p.bounded(t, row) && !p.rangeAt(t, row, i).unset() {
			ranges[i] = p.rangeAt(t, row, i).interval(meanRangePrecision)
		}
	}
	return ranges[:len(ranges)-1], ranges[len(ranges)-1]
}

func (p unpacked) correlation(s mesh.Sum) (r Number, mayExist bool) {
	t := p.layout.table(s)
	if !p.bounded(t, 0) {
		return Number{}, true
	}
	moved := p.rangeAt(t, 0, 0).interval(meanRangePrecision)
	bounds := interval{max(moved.low-correlationOffset, -1), min(moved.high-correlationOffset, 1)}
	return correlationTolerance.serve(bounds, bounds.likeliest()), !p.rangeAt(t, 0, 0).unset()
}

func (p unpacked) fitted(i int) (claimed *claimedRegression, count Count, gap float64) {
	r, words := p.layout.regressions[i], p.slots[p.layout.totalKeys.regressions[i]:]
	if overlap(p.withheld, p.layout.fieldsOf(r)...) {
		return &claimedRegression{}, Count{Doubt: MaxWeight}, math.Inf(1)
	}
	count = fineGrid.count(words[fitCount], words[fitDoubts])
	claimed = &claimedRegression{n: float64(count.Sure), errors: floatOf(words[fitErrors], whitePrecision)}
	if precision := words[fitPrecision]; 0 < precision && precision <= mantissaBits {
		for _, code := range words[fitHead:][:r.Products()] {
			claimed.white = append(claimed.white, floatOf(code, uint(precision)))
		}
	}
	return claimed, count, math.Abs(floatOf(words[fitGap], gapPrecision))
}
