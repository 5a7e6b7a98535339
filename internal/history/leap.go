package history

import (
	"maps"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// The uptime and mesh time drift apart by less than one part in driftShare.
const driftShare = 100

// SetClock comes before each Add. If mesh time has leapt since the last one, all that is still going on is dated by the new time,
// so that the leap neither ends an outage nor counts toward its length. What is over keeps its times, as the points do.
func (h *History) SetClock(meshTime time.Time, uptime time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	startedAt := meshTime.Add(-uptime)
	if by := leap(startedAt.Sub(h.startedAt).Round(h.epoch / 2)); by != 0 && !h.startedAt.IsZero() {
		h.follow(by, startedAt)
	}
	h.startedAt = startedAt
	h.dateUnset()
}

// follow takes a leap. It spares the restored times, which another clock has given, unless it shows that clock to be the one that was set:
// they lay before this process's start, and would now lie after it.
func (h *History) follow(by leap, startedAt time.Time) {
	moves := func(t time.Time) bool { return !h.unsure(t) || t.After(startedAt) && !t.After(h.startedAt) }
	for _, r := range []*regions{&h.regions.Mesh, &h.regions.Side} {
		r.Losses = slices.Clone(r.Losses)
		for i, l := range r.Losses {
			if l.open() && l.MovedFrom.IsZero() && moves(l.since()) {
				r.Losses[i].MovedFrom = l.since()
			}
		}
	}
	h.eachOpenTime(func(t *time.Time) {
		if moves(*t) {
			by.move(t)
		}
	})
	h.cuts.leapt = true
	h.cuts.rejoin()
	if time.Duration(by) > blurEpochs*h.epoch { // the router was off for that long, or those times are that early
		h.markUndated(h.unsure)
	}
}

// dateUnset gives restored times that no clock had set the latest dates that they can have, once mesh time is a date.
func (h *History) dateUnset() {
	unset := func(t time.Time) bool { return !t.IsZero() && !meshtime.Known(t) && h.unsure(t) }
	var newest time.Time
	if !meshtime.Known(h.startedAt) || !slices.ContainsFunc(h.restored, unset) {
		return
	}
	h.eachOpenTime(func(t *time.Time) {
		if unset(*t) && t.After(newest) {
			newest = *t
		}
	})
	h.markUndated(unset)
	var dated []time.Time
	by := leap(h.startedAt.Sub(newest).Truncate(h.epoch / 2))
	h.eachOpenTime(func(t *time.Time) {
		if unset(*t) {
			by.move(t)
			dated = append(dated, *t)
		}
	})
	h.restored = append(slices.DeleteFunc(slices.Clone(h.restored), unset), dated...)
}

// markUndated marks what is going on, if its start is among some times.
func (h *History) markUndated(among func(time.Time) bool) {
	if cut := h.cuts.going(); cut != nil && among(cut.Since) && !h.cuts.timed {
		cut.Undated = true
	}
	for _, r := range []*regions{&h.regions.Mesh, &h.regions.Side} {
		r.Losses = slices.Clone(r.Losses)
		for i, l := range r.Losses {
			r.Losses[i].Unseen = l.Unseen || l.open() && among(l.since())
		}
	}
}

// eachOpenTime visits the times of all that is still going on.
func (h *History) eachOpenTime(visit func(*time.Time)) {
	visit(&h.cuts.last.At)
	if cut := h.cuts.going(); cut != nil {
		visit(&cut.Since)
		visit(&cut.Until)
	}
	h.regions.Mesh.eachOpenTime(visit)
	h.regions.Side.eachOpenTime(visit)
}

// Confirm says whether a time service bears out the mesh time of the answers that follow.
func (h *History) Confirm(confirmed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.confirmed = confirmed
}

// BootedAt is the system's boot by the mesh time of the newest answer, if this process began so long after it.
func (h *History) BootedAt(began time.Duration) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.startedAt.Add(-began).Round(time.Second)
}

// ResumeClock follows Restore if the uptime or the stopwatch tells how long after that boot this process began. That shows any leap since the times were saved, so only those stay unsure that were so then.
func (h *History) ResumeClock(bootedAt time.Time, began time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.resume(bootedAt.Add(began))
}

func (h *History) resume(startedAt time.Time) {
	h.restored = slices.DeleteFunc(slices.Clone(h.restored), func(t time.Time) bool { return slices.ContainsFunc(h.ofLastRun, t.Equal) })
	h.startedAt, h.ofLastRun = startedAt, nil
}

// ResumeRun is ResumeClock after a reboot, once peers show that they have kept the time of the saved history unbroken until now.
// Clocks that start from one time at each boot only seem to have: that history then ends after this process began.
func (h *History) ResumeRun(meshTime time.Time, uptime time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if startedAt := meshTime.Add(-uptime); len(h.ofLastRun) > 0 && !h.savedAt.After(startedAt) {
		h.resume(startedAt)
	}
}

// MissedLeap reports whether ResumeClock would show a leap that no drift explains, for a process that began at startedAt by mesh time.
// It is too late for that once an answer has been set beside the saved times.
func (h *History) MissedLeap(bootedAt time.Time, began time.Duration, startedAt time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	byOldClock := bootedAt.Add(began)
	return h.startedAt.IsZero() && startedAt.Sub(byOldClock).Abs() > h.epoch+byOldClock.Sub(h.savedAt)/driftShare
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

// goingOn lists, once each, the times of what has not ended.
func (s Saved) goingOn() (times []time.Time) {
	if !s.LabeledSince.IsZero() && len(s.Cuts) > 0 {
		times = append(times, s.Cuts[len(s.Cuts)-1].Since)
	}
	if s.Resumed && len(s.Cuts) > 1 {
		times = append(times, s.Cuts[len(s.Cuts)-2].Since)
	}
	for _, r := range []regions{s.Regions.Mesh, s.Regions.Side} {
		r.eachOpenTime(func(t *time.Time) { times = append(times, *t) })
	}
	slices.SortFunc(times, time.Time.Compare)
	return slices.CompactFunc(times, time.Time.Equal)
}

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
