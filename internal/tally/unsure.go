package tally

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
)

// A value is unsure if its router cannot tell whether it has passed its max_age. Each table that such a value can reach
// has a twin, which takes it instead. A figure's interval then holds whichever of the twin's values count.

// mayBeUnsure reports whether a sum needs a twin.
func mayBeUnsure(s mesh.Sum) bool {
	return slices.ContainsFunc([]*mesh.Field{s.Field, s.By, s.With}, func(f *mesh.Field) bool { return f != nil && f.MaxAge != 0 })
}

// takes reports whether a record belongs in this table, and not in its twin.
func (t *table) takes(readings []reading) bool {
	unsure := func(field int) bool { return field >= 0 && readings[field].unsure }
	return t.unsure == (unsure(t.field) || unsure(t.by) || unsure(t.with))
}

// twin returns the table of a sum's unsure values, or nil if it can have none.
func (l *Layout) twin(s mesh.Sum) *table {
	if i := slices.IndexFunc(l.tables, func(t table) bool { return t.unsure && t.Equal(s) }); i >= 0 {
		return &l.tables[i]
	}
	return nil
}

func holdsAny(slots []float64) bool {
	return slices.ContainsFunc(slots, func(n float64) bool { return n != 0 })
}

// holdsUnsure reports whether a twin's counts must travel.
func (v *Vector) holdsUnsure() bool {
	return slices.ContainsFunc(v.layout.countTables(), func(t table) bool { return t.unsure && holdsAny(v.layout.slots(v.counts, &t)) })
}

// omits writes a twin's first bit, which is all of it if it holds nothing. That is usual.
func (w *bitWriter) omits(t *table, slots []float64) bool {
	if !t.unsure {
		return false
	}
	empty := !holdsAny(slots)
	w.flag(empty)
	return empty
}

func (r *bitReader) omits(t *table) bool { return t.unsure && r.flag() }

// with bounds p's values together with any of the unsure ones.
func (p proven) with(unsure proven, limits mesh.Range) proven {
	n, most := float64(p.count.Sure), float64(unsure.count.most())
	if p.count.Doubt += unsure.count.most(); most == 0 || n == 0 {
		return p
	}
	// Values exceed a point, on average, by at most their mean's lead over it and half their deviation.
	pull := func(lead float64) float64 {
		return grow(most * (max(lead, 0) + math.Sqrt(unsure.variance.high)/2) / (n + 1))
	}
	p.variance = interval{shrink(p.variance.low * n / (n + most)), grow(p.variance.high + unsure.scatterAround(p.mean)/(n+1))}
	p.mean = interval{
		max(around(p.mean.low, pull(p.mean.low-unsure.mean.low), 0).low, limits.Min),
		min(around(p.mean.high, 0, pull(unsure.mean.high-p.mean.high)).high, limits.Max),
	}
	return p
}

// scatterAround bounds the sum of the values' squared distances from any point of an interval.
func (p proven) scatterAround(centre interval) float64 {
	apart := max(p.mean.high-centre.low, centre.high-p.mean.low) + underflow
	return grow(float64(p.count.most()) * (apart*apart + p.variance.high))
}

// unsurePairs returns what is proven of the two fields in a pair's twin.
func (c claim) unsurePairs(s mesh.Sum) (x, y proven) {
	if t := c.layout.twin(s); t != nil {
		return c.pair(t).prove(c.bound, t)
	}
	return x, y
}

// sway bounds how far unsure pairs can move a correlation, from the shares by which they can raise the two fields' scatter.
func sway(x, y, unsureX, unsureY proven) float64 {
	if unsureX.count.most() == 0 {
		return 0
	}
	share := func(sure, unsure proven) float64 {
		return unsure.scatterAround(sure.mean) / (float64(sure.count.Sure) * sure.variance.low)
	}
	a, b := share(x, unsureX), share(y, unsureY)
	return grow(math.Sqrt(a*b) + (a+b)/2)
}
