package history

import (
	"maps"
	"slices"
	"time"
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
		h.regions.Mesh.redate(by)
		h.regions.Side.redate(by)
	}
	h.startedAt = startedAt
}

// BootedAt is the system's boot by the mesh time of the newest answer, if this process began so long after it.
func (h *History) BootedAt(began time.Duration) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.startedAt.Add(-began).Round(time.Second)
}

// ResumeClock follows Restore if the system has not booted since. Its uptime then shows any leap since the times were saved, so only those stay unsure that were so then.
func (h *History) ResumeClock(bootedAt time.Time, began time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.startedAt, h.restored = bootedAt.Add(began), h.restoredUnsure
}

// ResumeRun is ResumeClock after a reboot, once peers show that they have kept the time of the saved history unbroken from some start until now.
func (h *History) ResumeRun(since, meshTime time.Time, uptime time.Duration) {
	h.ResumeClock(since, meshTime.Sub(since)-uptime)
}

// Revoked reports whether the node had answers at about a time that is still to come, because mesh time has gone back since.
func (h *History) Revoked(at, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	ahead := func(t time.Time) bool { return t.Sub(now) > h.epoch/2 }
	return ahead(at) && slices.ContainsFunc([]*series{&h.hour, &h.day, &h.month}, func(s *series) bool {
		return slices.ContainsFunc(s.points, func(p point) bool { return ahead(p.End) && at.Sub(p.End).Abs() <= s.step })
	})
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

// unsure reports whether a time may be by a clock that has been set since.
func (h *History) unsure(t time.Time) bool { return slices.ContainsFunc(h.restored, t.Equal) }

// times are those from which something that is still going on may be dated.
func (s Saved) times() (times []time.Time) {
	for _, p := range s.Month {
		times = append(times, p.End)
	}
	for _, cut := range s.Cuts {
		times = append(times, cut.Since, cut.Until)
	}
	return append(times, s.goingOn()...)
}

// goingOn lists, once each, the times that a leap would move.
func (s Saved) goingOn() (times []time.Time) {
	if !s.LabeledSince.IsZero() && len(s.Cuts) > 0 {
		times = append(times, s.Cuts[len(s.Cuts)-1].Since)
	}
	for _, r := range []regions{s.Regions.Mesh, s.Regions.Side} {
		r.eachOpenTime(func(t *time.Time) { times = append(times, *t) })
	}
	slices.SortFunc(times, time.Time.Compare)
	return slices.CompactFunc(times, time.Time.Equal)
}

func (c *cuts) redate(by redating) {
	by.move(&c.last.At)
	if c.leapt = true; c.last.partition() { // the newest is open, or was when it was saved
		cut := &c.all[len(c.all)-1]
		by.move(&cut.Since, &cut.Until)
	}
}

func (r *regions) redate(by redating) { r.eachOpenTime(func(t *time.Time) { by.move(t) }) }

// eachOpenTime visits the times of all but the losses that have ended, which it first makes r's own.
func (r *regions) eachOpenTime(visit func(*time.Time)) {
	window := append(slices.Clone(r.earlier), r.Last)
	for i, c := range window {
		visit(&window[i].At)
		window[i].Groups = maps.Clone(c.Groups)
		for group, reading := range c.Groups {
			visit(&reading.At)
			window[i].Groups[group] = reading
		}
	}
	r.earlier, r.Last, r.Losses = window[:len(window)-1], window[len(window)-1], slices.Clone(r.Losses)
	for i := range r.Losses {
		if r.Losses[i].open() {
			for _, reading := range r.Losses[i].readings() {
				visit(&reading.At)
			}
		}
	}
}
