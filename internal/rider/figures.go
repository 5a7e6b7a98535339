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

// Table works out what is served.
func (f Finding) Table() *Table {
	return &Table{f.ID, f.encoded, f.Missed(), tally.CountReach(f.Bound.Gap, 0), f.tooLarge, f.sampled, f.Groups()}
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
	if g.sums == nil {
		return f.withheld(g.count + tally.CountReach(f.Bound.Gap, g.count))
	}
	totals := tally.Totals{Candidate: g.candidate}
	for class, bounded := range f.classes() {
		if totals.Bound[class] = math.Inf(1); bounded {
			totals.Bound[class] = f.Bound.Gap
		}
	}
	lists := make([][]Item, len(g.lists))
	for i, l := range g.lists {
		lists[i] = l.items
	}
	return f.figures(totals, lists, f.Exact())
}
