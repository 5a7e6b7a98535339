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
	maxFalls    = 8
)

// fall is a further drop in a region that already lacks routers.
type fall struct {
	since time.Time // zero if the node did not see it
	from  tidepool.Number
}

// openLoss is a loss that has not ended.
type openLoss struct {
	tidepool.Loss
	worst tidepool.Span
	// fellAt is when the node saw the newest fall. One fall can show over a whole epoch.
	fellAt time.Time
	later  []fall // oldest first; shared with clones, so never changed in place
}

// baselineFinder looks for an earlier answer of the whole mesh from which a partition has fallen.
type baselineFinder func(now census) (census, bool)

// losses follows each region's count. It compares bounds, not values, so doubt alone is never a loss.
type losses struct {
	epoch time.Duration
	// recent holds the answers of the last two epochs, oldest first: one fall can show over several.
	// It keeps the last one through any run of refusals.
	recent []census
	open   map[string]openLoss
	past   []tidepool.Loss // latest first; never changed in place
	// away is set if the node has been off or cut off since the newest of recent.
	away bool
	// late is set while the label lasts that began before the node knew the regions' sizes.
	late bool
}

func (l *losses) clone() *losses {
	c := *l
	c.recent, c.open = slices.Clone(l.recent), maps.Clone(l.open)
	return &c
}

func (l *losses) newest() census { return l.recent[len(l.recent)-1] }

// note takes the next answer.
func (l *losses) note(now census, earlier baselineFinder) {
	if len(l.recent) == 0 || l.newest().by != now.by || l.newest().at.After(now.at) {
		l.open = map[string]openLoss{}
		l.startOver(now, earlier)
	} else if !l.leadsTo(now) {
		l.startOver(now, earlier)
	}
	l.late = l.late && now.partition()
	if len(l.recent) > 0 {
		since, dated := l.changedAt(now)
		l.follow(now, dated)
		l.begin(now, since, dated)
		l.agreeWith(now.scope)
	}
	l.away = false
	l.recent = append(slices.DeleteFunc(l.recent, func(c census) bool { return now.at.Sub(c.at) >= 2*l.epoch }), now)
}

func (l *losses) changedAt(now census) (at time.Time, ok bool) {
	if l.away {
		return now.at, false
	}
	return now.changedAt(l.newest(), l.epoch)
}

// leadsTo reports whether the last answer is still the one to compare with. It is not if another outage began unseen.
func (l *losses) leadsTo(now census) bool {
	switch _, seen := l.changedAt(now); {
	case seen || !now.partition():
		return true
	case l.newest().partition():
		return l.newest().scope.Since.Equal(now.scope.Since)
	}
	return now.fellFrom(l.newest().total)
}

// startOver is for a node that comes upon the mesh as it is.
func (l *losses) startOver(now census, earlier baselineFinder) {
	l.forget(now.at)
	if !now.partition() {
		return
	}
	before, found := earlier(now)
	if l.late = !found; found {
		l.recent, l.away = []census{before}, true
	}
}

func (l *losses) forget(at time.Time) {
	for _, group := range slices.Sorted(maps.Keys(l.open)) {
		l.end(l.open[group], at)
	}
	l.recent = nil
}

// follow updates the open losses and ends those that are over.
func (l *losses) follow(now census, dated bool) {
	// The label ends when the routers are back, or are taken to be gone for good.
	if l.newest().partition() && !now.partition() {
		l.forget(now.at)
		return
	}
	for group, loss := range l.open {
		n, listed := now.groups[group]
		loss.Missing = shortfall(loss.Before, n)
		recovered := loss.Missing.Served && !exceeds(loss.Missing, loss.Before, slightShare, 1)
		if !listed || recovered || !now.partition() && now.at.Sub(loss.Since) > forgetAfter {
			l.end(loss, now.at)
			continue
		}
		if loss.Missing.Low > loss.worst.Low {
			loss.worst = loss.Missing
		}
		l.noteFalls(&loss, now, dated)
		l.open[group] = loss
	}
}

// noteFalls gives a further fall its own time, and drops those that have been made good.
func (l *losses) noteFalls(loss *openLoss, now census, dated bool) {
	n, last := now.groups[loss.Group], l.newest().groups[loss.Group]
	below := func(from tidepool.Number) bool { return exceeds(shortfall(from, n), loss.Before, slightShare, 1) }
	for n.Served && len(loss.later) > 0 && !below(loss.later[len(loss.later)-1].from) {
		loss.later = loss.later[:len(loss.later)-1]
	}
	if !below(last) || now.at.Sub(loss.fellAt) <= l.epoch {
		return
	}
	next := fall{from: last}
	if dated {
		next.since = now.at
	}
	loss.fellAt, loss.later = now.at, append(slices.Clip(loss.later[max(0, len(loss.later)+1-maxFalls):]), next)
}

func (l *losses) end(loss openLoss, at time.Time) {
	delete(l.open, loss.Group)
	wholeRegion := !loss.Partial && exceeds(loss.worst, loss.Before, 1, 1)
	if !exceeds(loss.worst, loss.Before, slightShare, suddenRouters) && !wholeRegion {
		return // a reboot or two must not push an outage off the list
	}
	loss.Missing, loss.Until = loss.worst, at
	l.past = append([]tidepool.Loss{loss.Loss}, l.past[:min(len(l.past), maxPast-1)]...)
}

// begin opens a loss for each region that has fallen from its recent best.
func (l *losses) begin(now census, since time.Time, dated bool) {
	if len(l.recent) == 0 {
		return
	}
	for group, n := range now.groups {
		best := slices.MaxFunc(l.recent, func(a, b census) int {
			return cmp.Or(cmp.Compare(a.groups[group].Low, b.groups[group].Low), a.at.Compare(b.at))
		})
		before := best.groups[group]
		missing := shortfall(before, n)
		fell := exceeds(missing, before, suddenShare, suddenRouters) || now.partition() && exceeds(missing, before, slightShare, 1)
		moved := shortfall(best.total, now.total).High < missing.Low/2 // routers that only changed their region are still in the total
		if _, open := l.open[group]; open || !fell || moved {
			continue
		}
		loss := tidepool.Loss{Group: group, Before: before, BeforeAt: best.at, Missing: missing, Since: since, Undated: !dated, Partial: l.late}
		l.open[group] = openLoss{Loss: loss, worst: missing, fellAt: now.at}
	}
}

// agreeWith gives the fall that began the label the label's own time, so that one outage has one.
func (l *losses) agreeWith(scope tidepool.Scope) {
	for group, loss := range l.open {
		if !loss.Undated && loss.Since.Sub(scope.Since).Abs() <= l.epoch {
			loss.Since = scope.Since
			l.open[group] = loss
		}
	}
}

// current lists the open losses, the greatest first.
func (l *losses) current() (out []tidepool.Loss) {
	for group, loss := range l.open {
		for i, f := range loss.later {
			to := l.newest().groups[group]
			if i+1 < len(loss.later) {
				to = loss.later[i+1].from
			}
			loss.Later = append(loss.Later, tidepool.Fall{Missing: shortfall(f.from, to), Since: f.since})
		}
		out = append(out, loss.Loss)
	}
	sort.Slice(out, func(i, j int) bool {
		return cmp.Or(cmp.Compare(out[j].Missing.Low, out[i].Missing.Low), cmp.Compare(out[i].Group, out[j].Group)) < 0
	})
	return out
}

// empty lists the regions that have no router and no open loss: all that a latecomer can tell of where an outage is.
func (l *losses) empty() (groups []string) {
	now := l.newest().groups
	for _, group := range slices.Sorted(maps.Keys(now)) {
		if _, open := l.open[group]; !open && now[group].Served && now[group].High < 1 {
			groups = append(groups, group)
		}
	}
	return groups
}

// unplaced bounds the routers that a partition lacks beyond its losses, or is nil if they may be next to none.
func unplaced(c census, current []tidepool.Loss) *tidepool.Span {
	usual := float64(c.scope.UsualCount)
	rest := tidepool.Span{Low: usual - c.total.High, High: usual - c.total.Low, Served: true}
	for _, loss := range current {
		if !loss.Missing.Served {
			return nil
		}
		rest.Low, rest.High = rest.Low-loss.Missing.High, rest.High-loss.Missing.Low
	}
	if !c.partition() || c.by == "" || rest.Low < max(1, unplacedShare*usual) {
		return nil
	}
	return &rest
}
