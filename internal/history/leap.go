package history

import (
	"slices"
	"time"

	"tidepool.example/tidepool"
)

// SetClock comes before each Add. If mesh time has leapt since the last one, all that is still going on is dated by the new time,
// so that the leap neither ends an outage nor counts toward its length. What is over keeps its times, as the points do.
func (h *History) SetClock(meshTime time.Time, uptime time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	startedAt := meshTime.Add(-uptime)
	if by := leap(startedAt.Sub(h.startedAt).Round(h.epoch / 2)); by != 0 && !h.startedAt.IsZero() {
		h.cuts.redate(by)
		h.regions.redate(by)
		if h.regions.kept != nil {
			h.regions.kept.redate(by)
		}
	}
	h.startedAt = startedAt
}

// leap is how far mesh time has jumped ahead, in whole ids.
type leap time.Duration

func (by leap) move(times ...*time.Time) {
	for _, t := range times {
		if !t.IsZero() {
			*t = t.Add(time.Duration(by))
		}
	}
}

func (c *census) redate(by leap) {
	by.move(&c.at)
	c.leapt = true
}

func (c *cuts) redate(by leap) {
	c.last.redate(by)
	if c.open {
		cut := &c.all[len(c.all)-1]
		by.move(&cut.Since, &cut.Until)
	}
}

func (l *losses) redate(by leap) {
	for i := range l.recent {
		l.recent[i].redate(by)
	}
	for group, o := range l.open {
		by.move(&o.BeforeAt, &o.Since, &o.openedAt, &o.fellAt, &o.seenAt)
		o.falls = slices.Clone(o.falls)
		for i := range o.falls {
			by.move(&o.falls[i].since)
		}
		o.Later, o.worst.later = by.moved(o.Later), by.moved(o.worst.later)
		l.open[group] = o
	}
}

func (by leap) moved(falls []tidepool.Fall) []tidepool.Fall {
	falls = slices.Clone(falls)
	for i := range falls {
		by.move(&falls[i].Since)
	}
	return falls
}
