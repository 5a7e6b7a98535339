package history

import (
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// A fall is dated only if the node had answers within this many epochs of it. A large outage may be followed by a few refusals.
const blurEpochs = 4

// usualSlack is how far a count may be from a side's usual count and still be the one that it fell from, as the label itself allows.
const usualSlack = 0.01

// census is what one answer says of the mesh's size and its regions.
type census struct {
	at       time.Time
	scope    tidepool.Scope
	minority bool
	total    tidepool.Number
	by       string
	groups   map[string]tidepool.Number
	// moved adds up, over the answers so far, the routers that have left each region only by changing their record, less those that have come so.
	moved map[string]float64
	// unsure is the part of moved that may instead have stopped as another router started.
	unsure map[string]float64
	// due is how many of its joiners the next id must count, since they were joining in the one before too.
	due float64
	// arrived adds up those that may have joined or come back.
	arrived float64
	// leapt is set if mesh time has leapt since. The side then gives its label a new time, and only roughly.
	leapt bool
}

func censusOf(answer *tidepool.Answer, q *mesh.Questions) census {
	c := census{at: answer.Epoch.End, scope: answer.Scope, minority: answer.Minority() || answer.Scope.Alone, total: answer.Count}
	if c.partition() && c.scope.Since.IsZero() {
		c.scope.Since = c.at
	}
	if f := q.Locality(); f != nil {
		c.by, c.groups = f.Name, make(map[string]tidepool.Number, len(f.Values))
		for _, value := range f.Values {
			c.groups[value] = routersWith(answer.Fields[f.Name], value)
		}
	}
	return c
}

func (c census) partition() bool { return c.scope.Kind == tidepool.ScopePartition }

// fellFrom reports whether an earlier count is the usual one of this side.
func (c census) fellFrom(total tidepool.Number) bool {
	usual := float64(c.scope.UsualCount)
	return total.Low <= usual*(1+usualSlack) && total.High >= usual*(1-usualSlack)
}

// keepsLabelOf reports whether the label of an earlier answer has lasted until this one. Both are partial.
func (c census) keepsLabelOf(last census, epoch time.Duration) bool {
	return c.scope.Since.Equal(last.scope.Since) || last.leapt && c.scope.Since.Sub(last.at) <= blurEpochs*epoch
}

// changedAt dates what has changed since the last answer. It is not ok if the node had none for too long to tell.
func (c census) changedAt(last census, epoch time.Duration) (at time.Time, ok bool) {
	at = c.at
	if c.partition() && !last.partition() && c.scope.Since.After(last.at.Add(-epoch)) {
		at = c.scope.Since // the side's own word, which all of its routers share
	}
	if blur := blurEpochs * epoch; at.Sub(last.at) > blur || c.at.Sub(at) > blur {
		return c.at, false
	}
	return at, true
}

// after accounts for the step from the last answer, in which some losses were open.
func (c census) after(last census, open map[string]openLoss, late bool, epoch time.Duration) census {
	returned, gains, drops := 0.0, c.gainsSince(last), last.gainsSince(c)
	gone := shortfall(last.total, c.total)
	for group, loss := range open {
		gain := shortfall(c.groups[group], last.groups[group]).High
		if gone.Low == 0 { // then those who have moved away during the loss are the likelier ones
			gain -= max(0, last.moved[group]-last.unsure[group]-loss.before.moved)
		}
		returned += min(max(0, gain), loss.Missing.High)
	}
	if late && gone.High+float64(last.scope.Joining) < 0 { // the node cannot tell where the missing belong
		returned = gains
	}
	expected := returned + float64(last.scope.Joining)
	c.arrived = last.arrived + min(expected, gains)
	due := min(last.due, returned) // any other may have restarted again
	nobodyLeft := gone.Low == gone.High && gone.High+max(due, float64(last.scope.Joining-c.scope.Joining)) <= 0
	c.due = max(0, min(float64(c.scope.Joining), float64(last.scope.Joining)+min(0, gone.Low)))
	// Arrivals may be hiding an outage, unless it would be tiny and returns are not what makes up for it.
	mayHideAnOutage := expected > 0 && (drops >= suddenRouters || gone.High < 0 && drops > gains-returned)
	dropsAreMoves := nobodyLeft && !mayHideAnOutage && c.at.Sub(last.at) <= epoch/2
	// Gains that the total does not show are of routers that were counted before, in another region or in none.
	shifted := max(drops, gains+gone.Low)
	if mayHideAnOutage {
		shifted -= drops
	}
	c.moved, c.unsure = map[string]float64{}, map[string]float64{}
	for group, n := range c.groups {
		back := max(0, min(shortfall(n, last.groups[group]).Low, shifted+last.unsure[group]))
		least := min(0, last.moved[group])
		if dropsAreMoves { // those who have moved in may move out again
			least = min(least, last.moved[group]-drops)
		}
		c.moved[group], c.unsure[group] = max(least, last.moved[group]-back), max(0, last.unsure[group]-back)
		if drop := shortfall(last.groups[group], n).Low; drop > 0 && dropsAreMoves {
			c.moved[group] += drop
			c.unsure[group] += min(drop, expected)
		}
	}
	return c
}

// level is one region in one answer.
type level struct {
	count tidepool.Number
	moved float64
}

func (c census) level(group string) level { return level{c.groups[group], c.moved[group]} }

// lostSince bounds the routers that have gone missing since an earlier level.
func (l level) lostSince(before level) tidepool.Span {
	lost := shortfall(before.count, l.count)
	if moved := l.moved - before.moved; lost.Served && moved > 0 {
		lost.Low, lost.High = lost.Low-moved, lost.High-moved
	}
	return lost
}

// gainsSince is the least that the regions which have grown since an earlier answer have gained in all.
func (c census) gainsSince(before census) (gains float64) {
	for group, n := range c.groups {
		gains += max(0, shortfall(n, before.groups[group]).Low)
	}
	return gains
}

// shortfall bounds how far a count lies below an earlier one.
func shortfall(before, now tidepool.Number) tidepool.Span {
	if !before.Served || !now.Served {
		return tidepool.Span{}
	}
	return tidepool.Span{Low: before.Low - now.High, High: before.High - now.Low, Served: true}
}

func exceeds(missing tidepool.Span, before tidepool.Number, share, routers float64) bool {
	return missing.Served && missing.Low >= max(share*before.Low, routers)
}
