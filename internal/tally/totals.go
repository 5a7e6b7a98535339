package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// Totals is the result of a pass: in every slot, the truth lies within Bound units of the candidate.
// A bound may be +Inf. If the candidate does not parse, every figure is refused.
type Totals struct {
	Candidate []byte
	Bound     Gap
	// Doubted are records that the truth may have besides. Bound covers how they Shift it, but not their counts.
	Doubted []Entry
	Undated Undated
	// rounded is set instead of the candidate, the bound and the doubted by Round. Its bytes never change.
	rounded packed
}

// claim is Totals, unpacked.
type claim struct {
	*Candidate
	bound    Gap
	doubted  *Vector
	doubts   int
	awaiting []*mesh.Field
}

func (l *Layout) claim(t Totals) claim {
	c, err := l.ParseCandidate(t.Candidate)
	if err != nil {
		c, _ = l.ParseCandidate(l.NewVector().Candidate(1))
		return claim{Candidate: c, bound: unbounded(), doubted: l.NewVector()}
	}
	doubted := l.NewVector()
	for _, entry := range t.Doubted {
		doubted.AddEntry(entry)
	}
	for i := range c.moments {
		c.moments[i].doubted = doubted.moments[i].n.value()
	}
	claimed := claim{Candidate: c, bound: t.bound(), doubted: doubted, doubts: len(t.Doubted)}
	claimed.awaiting = l.awaitingDate(t.Undated, c.weight, claimed.likelyHolders)
	return claimed
}

// orMore widens a count by some routers that may be missing from it.
func (c Count) orMore(routers float64) Count { return c.plus(Count{Doubt: uint64(routers)}) }

// bound returns the bounds, with +Inf for any that is no distance.
func (t Totals) bound() Gap {
	for class, b := range t.Bound {
		if !(b >= 0) {
			t.Bound[class] = math.Inf(1)
		}
	}
	return t.Bound
}

// Count returns the count, as Figures does. It reads only the start of the candidate.
func (l *Layout) Count(t Totals) Number {
	if len(t.rounded) > 0 {
		sure, doubted, _ := t.Routers()
		return CountOf(sure, doubted)
	}
	r := bitReader{buf: t.Candidate}
	weight := r.wholeCount(r.float(weightPrecision, mostCount))
	if r.bad || r.at > 8*uint(len(r.buf)) {
		return Number{}
	}
	return headline.bounds(weight, t.bound()[classCount]).orMore(float64(len(t.Doubted))).serve(countTolerance)
}

func (c claim) count() Count {
	return headline.bounds(c.weight, c.bound[classCount]).orMore(float64(c.doubts))
}

func (c claim) shedRows() int { return c.shed }

func (c claim) withholding() proof {
	c.bound = unbounded()
	return c
}

func (claim) holders(_ *mesh.Field, counted Count) Count { return counted }

func (c claim) binnedPercentile(s mesh.Sum, row int, percent float64) Span {
	return percentile(s.Field, s.Edges, c.counts(s, row), percent)
}

func (c claim) summary(s mesh.Sum, row int) summary {
	claimed, values := c.values(s, row)
	return summary{values, claimed.n, claimed.mean, claimed.variance}
}

// boundOf returns the bound of one row of a table. A row that is shed has none.
func (c claim) boundOf(t *table, row int) Gap {
	if row >= t.keptRows(c.shed) {
		return unbounded()
	}
	return c.boundOver(t.Field, t.By, t.With)
}

// counts returns one row of a table of counts.
func (c claim) counts(s mesh.Sum, row int) []Count {
	t, counts := c.layout.table(s), make([]Count, s.Columns())
	bound := c.boundOf(t, row)
	for i, n := range c.layout.slots(c.Candidate.counts, t)[row*len(counts):][:len(counts)] {
		counts[i] = t.grade.bounds(n, bound[t.grade.count]).orMore(c.layout.slots(c.doubted.counts, t)[row*len(counts)+i])
	}
	return counts
}

// values returns one row of a table of moments.
func (c claim) values(s mesh.Sum, row int) (*claimedMoments, proven) {
	t := c.layout.table(s)
	m := &c.moments[t.start+row]
	return m, m.prove(c.boundOf(t, row), t.grade, t.limits(t.start+row))
}
