package history

import "tidepool.example/tidepool"

// dips holds the lowest counts of some regions in a step, whose point is of another answer. It is never changed.
type dips struct {
	By     string           `json:"by"`
	Counts map[string]count `json:"counts"`
}

// merge returns the point that stands for two of one step, with the extents and dips that it would hide.
func merge(old, next point) point {
	kept, other, columns := old, next, next.of.Columns
	if next.outweighs(old) {
		kept, other = next, old
	}
	if other.alone() {
		return kept
	}
	if kept.Extents = kept.extentsWith(other); len(columns) == 0 {
		return kept
	}
	by := columns[0].Field // the regions come first
	kept.Dips = dips{}
	keptCounts, otherCounts := kept.rearranged(next.of).Counts, other.rearranged(next.of).Counts
	for i, c := range columns {
		if c.Field != by {
			break
		}
		lowest := otherCounts[i]
		if dip, ok := old.Dips.Counts[c.Value]; ok && old.Dips.By == by && !(shortfall(dip.number(), lowest.number()).High > 0) {
			lowest = dip
		}
		if shown := keptCounts[i].number(); !lowest.number().Served || shown.Served && !exceeds(shortfall(shown, lowest.number()), shown, slightShare, 1) {
			continue
		}
		if kept.Dips.Counts == nil {
			kept.Dips = dips{by, map[string]count{}}
		}
		kept.Dips.Counts[c.Value] = lowest
	}
	return kept
}

// below returns the dips under some of a point's counts, or nil.
func (d dips) below(by string, counts map[string]tidepool.Number) (out map[string]tidepool.Number) {
	for group, dip := range d.Counts {
		if _, wanted := counts[group]; !wanted || by != d.By {
			continue
		}
		if out == nil {
			out = map[string]tidepool.Number{}
		}
		out[group] = dip.number()
	}
	return out
}
