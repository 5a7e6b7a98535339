package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"tidepool.example/tidepool"
)

const (
	// A fall is a loss if it takes this share of the region and this many routers.
	// That finds a region too small to move the label, and leaves out churn.
	suddenShare   = 0.1
	suddenRouters = 3
	// Under the label "partition" the question is only from where, so a smaller share will do.
	// A region that is back within this share has recovered.
	slightShare = 0.02
	// Missing routers that no loss accounts for are worth a mention from this share of the mesh, which is twice a calm count's bound.
	unplacedShare = 0.005
	// forgetAfter ends a loss in a mesh that is labeled whole, as the label itself ends.
	forgetAfter = 24 * time.Hour
	maxPast     = 8
)

// regions keeps the readings that show where the count has fallen. It looks at each region by itself,
// and compares bounds, not values, so doubt alone is never a loss. Its slices are never changed in place.
type regions struct {
	Last   census `json:"last"`
	Losses []loss `json:"losses,omitempty"` // those that have ended are in order, the latest first
	// Late is set while a label lasts that began before the first of these readings.
	Late bool `json:"late,omitempty"`
	// earlier holds the answers of the two epochs before Last, oldest first: one fall can show over several.
	earlier []census
}

// after takes the next answer.
func (r regions) after(now census, epoch time.Duration) regions {
	last := r.Last
	if r.Late = now.partition() && (r.Late || last.By != now.By); last.By != now.By {
		r.Losses = r.followed(census{At: now.At}, true, epoch)
		last, r.earlier = census{}, nil
	}
	now = now.filledFrom(last)
	// The label ends when the routers are back, or are taken to be gone for good.
	labelEnded := last.partition() && !now.partition()
	if r.Losses = r.followed(now, labelEnded, epoch); labelEnded {
		r.earlier = nil
	}
	window := append(slices.Clone(r.earlier), last)
	for _, group := range slices.Sorted(maps.Keys(now.Groups)) {
		if l, fell := lossOf(group, window, now, epoch); fell && !r.lacks(group) {
			l.Partial, l.Group, l.Witnessed = r.Late, group, true
			r.Losses = append(r.Losses, l)
		}
	}
	r.earlier = slices.DeleteFunc(window, func(c census) bool { return now.At.Sub(c.At).Abs() >= 2*epoch })
	r.Last, r.Losses = now, pruned(r.Losses, epoch)
	return r
}

func (r regions) lacks(group string) bool {
	return slices.ContainsFunc(r.Losses, func(l loss) bool { return l.Group == group && l.open() })
}

// followed updates the open losses and ends those that are over.
func (r regions) followed(now census, allOver bool, epoch time.Duration) (losses []loss) {
	var ended []loss
	for _, l := range r.Losses {
		to, listed := now.Groups[l.Group]
		s := step{r.Last.Groups[l.Group], to}
		switch {
		case !l.open():
		case allOver || !listed || l.recovered(to) || !now.partition() && now.At.Sub(l.since()) > forgetAfter:
			if l.End = s; !to.At.Equal(now.At) {
				l.End.To = reading{At: now.At}
			}
			ended = append(ended, l)
			continue
		default:
			l.follow(s, epoch)
		}
		losses = append(losses, l)
	}
	sortLosses(ended, func(a, b loss) bool { return a.depth() > b.depth() })
	return append(ended, losses...)
}

// lossOf compares a region with its most in a window of answers.
func lossOf(group string, window []census, now census, epoch time.Duration) (l loss, fell bool) {
	to := now.Groups[group]
	fellFrom := func(c census) bool {
		before, missing := c.Groups[group].Count.number(), c.Groups[group].above(to)
		// The label does not count those who had gone before the mesh last had its usual count.
		ofLabel := now.partition() && (c.At.Equal(window[len(window)-1].At) || c.Total.number().Low <= float64(now.Scope.UsualCount))
		return exceeds(missing, before, suddenShare, suddenRouters) || ofLabel && exceeds(missing, before, slightShare, 1)
	}
	var readings []reading // from the most on
	for _, c := range window {
		if r := c.Groups[group]; fellFrom(c) && r.Count.number().Low >= l.Most.Count.number().Low {
			l.Most, readings, fell = r, nil, true
		}
		readings = append(readings, c.Groups[group])
	}
	if !fell {
		return loss{}, false
	}
	for i, next := range append(readings[1:], to) {
		if s := (step{readings[i], next}); len(l.Falls) > 0 {
			l.follow(s, epoch)
		} else if l.below(next, l.Most) {
			l.Falls, l.Lowest = []step{s}, next
		}
	}
	return l, true
}

// notable reports whether a loss, with those that began within an epoch of it, is more than a reboot or two.
func (l loss) notable(all []loss, epoch time.Duration) bool {
	routers := 0.0
	for _, other := range all {
		if other.since().Sub(l.since()).Abs() <= epoch {
			routers += other.depth()
		}
	}
	return routers >= suddenRouters || !l.Partial && l.Lowest.Count.number().High == 0
}

// pruned keeps the open losses, and the latest of the notable ones that have ended.
func pruned(all []loss, epoch time.Duration) (kept []loss) {
	past := 0
	for _, l := range all {
		if l.open() {
			kept = append(kept, l)
		} else if past < maxPast && l.notable(all, epoch) {
			kept, past = append(kept, l), past+1
		}
	}
	return kept
}

// list states the open losses, or those that have ended.
func (r regions) list(open bool, epoch time.Duration) (out []tidepool.Loss) {
	for _, l := range r.Losses {
		if l.open() == open {
			out = append(out, l.public(r.Last.Groups[l.Group], epoch))
		}
	}
	return out
}

// current states the open losses, the greatest first, and what they leave unexplained.
func (r regions) current(epoch time.Duration) tidepool.Losses {
	out := tidepool.Losses{Current: r.list(true, epoch), Late: r.Late}
	sort.Slice(out.Current, func(i, j int) bool {
		a, b := out.Current[i], out.Current[j]
		return cmp.Or(cmp.Compare(b.Missing.Low, a.Missing.Low), cmp.Compare(a.Group, b.Group)) < 0
	})
	if out.Unplaced = unplaced(r.Last, out.Current); out.Late && out.Unplaced != nil {
		out.Empty = r.empty()
	}
	return out
}

func sortLosses(losses []loss, before func(a, b loss) bool) {
	sort.SliceStable(losses, func(i, j int) bool { return before(losses[i], losses[j]) })
}

// empty lists the regions that have no router and no open loss: all that a latecomer can tell of where an outage is.
func (r regions) empty() (groups []string) {
	for _, group := range slices.Sorted(maps.Keys(r.Last.Groups)) {
		if n := r.Last.Groups[group].Count.number(); !r.lacks(group) && n.Served && n.High < 1 {
			groups = append(groups, group)
		}
	}
	return groups
}

// unplaced bounds the routers that a partition lacks beyond its losses, or is nil if they may be next to none.
func unplaced(c census, current []tidepool.Loss) *tidepool.Span {
	usual, total := float64(c.Scope.UsualCount), c.Total.number()
	rest := tidepool.Span{Low: usual - total.High, High: usual - total.Low, Served: true}
	for _, loss := range current {
		if !loss.Missing.Served {
			return nil
		}
		rest.Low, rest.High = rest.Low-loss.Missing.High, rest.High-loss.Missing.Low
	}
	if !c.partition() || c.By == "" || rest.Low < max(1, unplacedShare*usual) {
		return nil
	}
	return &rest
}
