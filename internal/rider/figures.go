package rider

import (
	"math"

	"tidepool.example/tidepool/internal/tally"
)

// Finding is a claim with the bound that a seal has put on it.
type Finding struct {
	*Claim
	Bound Bound
}

// Has reports whether the claim is for a question of this shape.
func (c *Claim) Has(s Shape) bool { return c.encoded == s.encode() }

// TooLarge reports whether the groups did not fit in the mixers' messages. The claim then has none.
func (c *Claim) TooLarge() bool { return c.tooLarge }

// Sampled reports whether so many strings occur that the rarer of those named are a sample.
func (c *Claim) Sampled() bool { return c.sampled }

// Missed bounds the covered routers that had not heard the question. It is as wide as the bound of the count.
func (f Finding) Missed() tally.Number {
	if !f.Bound.Missed {
		return tally.Number{Served: true}
	}
	reach := tally.CountReach(f.Bound.Gap, f.answered)
	return tally.Number{Value: f.missed, Low: max(f.missed-reach, 0), High: f.missed + reach, Served: true}
}

// Exact reports whether the lists are proven for all covered routers.
func (f Finding) Exact() bool { return !f.Bound.Beaten && f.Missed().High == 0 }

// Complete reports whether another pass could add nothing.
func (f Finding) Complete() bool { return f.tooLarge || f.Bound.Gap <= 1 && f.Exact() }

// Unseen is the most routers that a group may have which is not among the Groups.
func (f Finding) Unseen() float64 { return tally.CountReach(f.Bound.Gap, 0) }

// Group is what is served for the routers that pass the filter and share a key.
type Group struct {
	Key     Key
	Count   tally.Number
	Columns []Figures
}

// Figures are those of one column in a group. Unless it is proven to have MinGroup values, there is at most a Count.
type Figures struct {
	tally.FieldFigures
	// Few is set if it is proven to have fewer.
	Few                   bool
	Min, Max, Bottom, Top []Item
	// Exact is that of the Finding.
	Exact bool
}

// Groups lists them by key. A question without `by` always has one.
func (f Finding) Groups() (groups []Group) {
	claimed := f.groups
	if f.By == 0 && len(claimed) == 0 && !f.tooLarge {
		claimed = []group{{}}
	}
	for i := range claimed {
		g := &claimed[i]
		groups = append(groups, Group{g.key, tally.CountWithin(f.Bound.Gap, g.count), f.columns(g)})
	}
	return groups
}

func (f Finding) columns(g *group) []Figures {
	columns, least := make([]Figures, len(f.Columns)), float64(max(f.MinGroup, 1))
	if g.sums == nil {
		most := g.count + tally.CountReach(f.Bound.Gap, g.count)
		for i := range columns {
			columns[i].Few, columns[i].Count.Served = most < least, most == 0
		}
		return columns
	}
	totals := tally.Totals{Candidate: g.candidate}
	for class, bounded := range f.classes() {
		if totals.Bound[class] = math.Inf(1); bounded {
			totals.Bound[class] = f.Bound.Gap
		}
	}
	fields := f.sums.Figures(totals).Fields
	for i := range columns {
		c, count := &columns[i], fields[columnName(i)].Count
		if c.Count, c.Few = count, count.Served && count.High < least; count.Low >= least {
			c.FieldFigures, c.Exact = fields[columnName(i)], f.Exact()
			c.Min, c.Max, c.Bottom, c.Top = f.list(g, i, -1, false), f.list(g, i, 1, false), f.list(g, i, -1, true), f.list(g, i, 1, true)
		}
	}
	return columns
}

func (c *Claim) list(g *group, column int, sign float64, named bool) []Item {
	for i, k := range c.rankings {
		if k == (ranking{column, k.size, sign, named}) {
			return g.lists[i].items
		}
	}
	return nil
}
