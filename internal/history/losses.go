package history

import (
	"cmp"
	"maps"
	"slices"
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
	wasLate := l.late
	l.late = l.late && now.partition()
	if len(l.recent) > 0 {
		now = now.after(l.newest(), l.open, wasLate, l.epoch)
		since, dated := l.changedAt(now)
		l.follow(now, dated)
		l.begin(now, since, dated)
		l.weighNew(now)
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
		return now.keepsLabelOf(l.newest(), l.epoch)
	}
	return now.fellFrom(l.newest().total)
}

// startOver is for a node that comes upon the mesh as it is.
func (l *losses) startOver(now census, earlier baselineFinder) {
	l.forget(now)
	if !now.partition() {
		return
	}
	before, found := earlier(now)
	if l.late = !found; found {
		l.recent, l.away = []census{before}, true
	}
}

func (l *losses) forget(now census) {
	l.end(now, false, func(openLoss) bool { return true })
	l.recent = nil
}

// follow updates the open losses and ends those that are over.
func (l *losses) follow(now census, dated bool) {
	// The label ends when the routers are back, or are taken to be gone for good.
	last := l.newest()
	labelEnded := last.partition() && !now.partition()
	l.end(now, dated, func(loss openLoss) bool {
		_, listed := now.groups[loss.Group]
		return labelEnded || !listed || loss.recovered(now) || !now.partition() && now.at.Sub(loss.openedAt) > forgetAfter
	})
	if labelEnded {
		l.recent = []census{last}
	}
	for group, loss := range l.open {
		l.open[group] = loss.next(last, now, dated, l.epoch)
	}
}

// end closes the losses that are over. As they began or as they end, they must be more than a reboot or two, which would push outages off the list.
func (l *losses) end(now census, dated bool, over func(openLoss) bool) {
	var ended []tidepool.Loss
	routers, outage := 0.0, false
	for _, group := range slices.Sorted(maps.Keys(l.open)) {
		if loss := l.open[group]; over(loss) {
			delete(l.open, group)
			past := loss.closed(now, dated)
			ended, routers = append(ended, past), routers+past.Missing.Low
			outage = outage || loss.ofOutage || !past.Partial && exceeds(past.Missing, past.Before, 1, 1)
		}
	}
	if routers >= suddenRouters || outage {
		slices.SortStableFunc(ended, greatestFirst)
		l.past = slices.Concat(ended, l.past)[:min(len(ended)+len(l.past), maxPast)]
	}
}

// begin opens a loss for each region that has fallen from its recent best.
func (l *losses) begin(now census, since time.Time, dated bool) {
	for group := range now.groups {
		best := slices.MaxFunc(l.recent, func(a, b census) int {
			return cmp.Or(cmp.Compare(a.groups[group].Low+max(0, a.moved[group]), b.groups[group].Low+max(0, b.moved[group])), a.at.Compare(b.at))
		})
		before, reached := best.level(group), now.level(group)
		missing := reached.lostSince(before)
		fell := exceeds(missing, before.count, suddenShare, suddenRouters) || now.partition() && exceeds(missing, before.count, slightShare, 1)
		if _, open := l.open[group]; open || !fell || mayBeAShift(missing, best, now, dated) {
			continue
		}
		loss := tidepool.Loss{Group: group, Before: before.count, BeforeAt: best.at, Missing: missing, Since: since, Undated: !dated, Partial: l.late}
		l.open[group] = openLoss{
			Loss: loss, before: before, reached: reached, worst: depth{missing: missing},
			openedAt: now.at, fellAt: now.at, seenAt: now.at, label: now.scope,
		}
	}
}

// weighNew marks the small losses of the last epoch if together they are an outage, which they remain in whatever order they end.
func (l *losses) weighNew(now census) {
	fresh, routers := map[string]openLoss{}, 0.0
	for group, loss := range l.open {
		if now.at.Sub(loss.openedAt) <= l.epoch && loss.Missing.Low < suddenRouters {
			loss.ofOutage = true
			fresh[group], routers = loss, routers+loss.Missing.Low
		}
	}
	if routers >= suddenRouters {
		maps.Copy(l.open, fresh)
	}
}

// mayBeAShift reports whether a region's fall may only be a change in where the routers are.
func mayBeAShift(missing tidepool.Span, before, now census, dated bool) bool {
	if !dated && missing.Low <= now.gainsSince(before) {
		return true
	}
	// Routers that changed their region are still in the total, but so are newcomers.
	return shortfall(before.total, now.total).High+now.arrived-before.arrived < missing.Low/2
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
	for _, loss := range l.open {
		out = append(out, loss.Loss)
	}
	slices.SortStableFunc(out, greatestFirst)
	return out
}

func greatestFirst(a, b tidepool.Loss) int {
	return cmp.Or(cmp.Compare(b.Missing.Low, a.Missing.Low), cmp.Compare(a.Group, b.Group))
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
