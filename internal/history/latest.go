package history

import "slices"

// latestPoints cover two days, and so a daily write that comes late or fails.
const latestPoints = 8

// Latest is a Saved with only the month's last few points. It is small enough to go along with other writes, between the daily ones.
type Latest Saved

// Latest is zero until there has been a daily write for it to follow.
func (h *History) Latest() Latest {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.saving.at.IsZero() {
		return Latest{}
	}
	return Latest(h.saved(h.month.points[max(0, len(h.month.points)-latestPoints):]))
}

// Outdates reports whether l has a step of the month that old lacks.
func (l Latest) Outdates(old Latest) bool {
	return slices.ContainsFunc(l.Month, func(p point) bool { return !old.hasStepOf(p) })
}

func (l Latest) hasStepOf(p point) bool {
	return slices.ContainsFunc(l.Month, func(q point) bool { return q.End.Truncate(monthStep).Equal(p.End.Truncate(monthStep)) })
}

// With brings a daily write up to date, if l followed it.
func (s Saved) With(l Latest) Saved {
	if s.At.IsZero() || l.At.Before(s.At) {
		return s
	}
	var earlier []point
	for _, p := range s.Month {
		if s.fits(p) && !l.hasStepOf(p) {
			earlier = append(earlier, p.rearranged(layout{s.Columns, s.Measures}, layout{l.Columns, l.Measures}))
		}
	}
	l.At, l.Month = s.At, append(earlier, l.Month...)
	return Saved(l)
}
