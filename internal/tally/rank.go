package tally

import (
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Ranks places each of a record's numbers in every histogram and model that has bins for it.
// Groups that may hold no other router, or fewer than the questions' MinGroup, are left out.
func (l *Layout) Ranks(totals Totals, r mesh.Record, at time.Time) []Rank {
	return l.ranks(totals, r, at, false)
}

// RanksInReach is Ranks for the totals of one side of a cut, in words that do not speak for the mesh.
func (l *Layout) RanksInReach(totals Totals, r mesh.Record, at time.Time) []Rank {
	return l.ranks(totals, r, at, true)
}

func (l *Layout) ranks(totals Totals, r mesh.Record, at time.Time, partial bool) []Rank {
	c, readings := l.report(totals), l.readings(r, at, nil)
	var ranks []Rank
	for _, t := range l.tables {
		index, ok := t.cellOf(readings)
		if !ok || t.Kind != mesh.SumBins || t.Field.Kind != mesh.KindNumber {
			continue
		}
		row, bin := (index-t.start)/t.Columns(), (index-t.start)%t.Columns()
		bins := c.counts(t.Sum, row)
		all := Total(bins)
		if all.Sure < 2 || t.By != nil && all.Sure < uint64(l.questions.MinGroup()) {
			continue
		}
		above := Total(bins[bin+1:])
		v, _ := r.Get(t.Field.Name)
		rank := Rank{Field: t.Field.Name, Higher: Span{Low: above.shareOf(all).low, High: above.plus(bins[bin]).shareOf(all).high, Served: true}}
		rank.Value, _ = v.Number()
		rank.Median = percentile(t.Field, t.Edges, bins, 50)
		if t.By != nil {
			rank.By, rank.Group = t.By.Name, t.By.Values[row]
		}
		rank.Verdict, rank.Text = rankInWords(rank, t.Field, groupInWords(rank.Group, partial), bins[bin] == all)
		ranks = addRank(ranks, rank)
	}
	return ranks
}

// addRank keeps only the narrower of two ranks in one group, which different bin edges can give.
func addRank(ranks []Rank, rank Rank) []Rank {
	for i, other := range ranks {
		if other.Field == rank.Field && other.By == rank.By {
			if rank.Higher.High-rank.Higher.Low < other.Higher.High-other.Higher.Low {
				ranks[i] = rank
			}
			return ranks
		}
	}
	return append(ranks, rank)
}
