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
		by := redating{by, h.restored, startedAt}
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

// redating is a leap that spares the restored times. An earlier process read those, from a clock that may have been right if they are before this one's start.
type redating struct {
	leap
	restored  []time.Time
	startedAt time.Time
}

func (by redating) move(times ...*time.Time) {
	for _, t := range times {
		if t.After(by.startedAt) || !slices.ContainsFunc(by.restored, t.Equal) {
			by.leap.move(t)
		}
	}
}

// times are those from which something that is still going on may be dated.
func (s Saved) times() (times []time.Time) {
	for _, p := range s.Month {
		times = append(times, p.End)
	}
	for _, cut := range s.Cuts {
		times = append(times, cut.Since, cut.Until)
	}
	return times
}

func (c *census) redate(by redating) {
	by.move(&c.at)
	c.leapt = true
}

func (c *cuts) redate(by redating) {
	c.last.redate(by)
	if c.open {
		cut := &c.all[len(c.all)-1]
		by.move(&cut.Since, &cut.Until)
	}
}

func (l *losses) redate(by redating) {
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

func (by redating) moved(falls []tidepool.Fall) []tidepool.Fall {
	falls = slices.Clone(falls)
	for i := range falls {
		by.move(&falls[i].Since)
	}
	return falls
}
