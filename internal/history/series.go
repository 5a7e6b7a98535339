package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// maxPoints is about what a phone's screen can tell apart.
const maxPoints = 120

// sparePoints lie before the period. They let widen see that it is full, and leave first if a wrong clock adds points.
const sparePoints = 3

// series holds at most one point for each step, in order of time.
type series struct {
	period, step time.Duration
	// keepFewest makes a step keep its answer with the fewest routers, instead of its newest.
	keepFewest bool
	points     []point
}

func (s *series) stepOf(p point) int64 { return p.End.UnixMicro() / s.step.Microseconds() }

// add lets points leave only to make room, so that a clock that is wrong for a while cannot wipe the month.
func (s *series) add(p point) {
	step := s.stepOf(p)
	i, found := slices.BinarySearchFunc(s.points, step, func(q point, step int64) int { return cmp.Compare(s.stepOf(q), step) })
	if found {
		switch {
		case !s.keepFewest:
			if !p.End.Before(s.points[i].End) {
				s.points[i] = p
			}
		case p.firm || !s.over(i):
			s.points[i] = merge(s.points[i], p)
			s.points[i].firm = p.firm
		}
		return
	}
	if s.points = slices.Insert(s.points, i, p); len(s.points) > maxPoints+sparePoints {
		leaving := s.leastMissed(i)
		s.points = slices.Delete(s.points, leaving, leaving+1)
	}
}

// over reports whether a clock that may well have been right has run through a point's step into the next. One that may be stale must not rewrite it.
func (s *series) over(i int) bool {
	return s.points[i].firm && i+1 < len(s.points) && s.stepOf(s.points[i+1]) == s.stepOf(s.points[i])+1
}

// leastMissed finds the point that makes room for the one just added. It is the oldest of its own
// stretch of time, which would be the next to leave if the new point's clock turned out to be wrong.
func (s *series) leastMissed(added int) int {
	if s.points[added].End.Sub(s.points[0].End) >= s.period {
		return 0
	}
	for i := added + 1; i < len(s.points); i++ {
		if s.points[i].End.Sub(s.points[i-1].End) > s.period {
			return i
		}
	}
	if added == 0 {
		return 1
	}
	return 0
}

// widen doubles the step, keeping the newer point of each pair, until the period fits.
func (s *series) widen(now time.Time) {
	for len(s.within(now)) > maxPoints {
		s.step *= 2
		slices.Reverse(s.points)
		s.points = slices.CompactFunc(s.points, func(a, b point) bool { return s.stepOf(a) == s.stepOf(b) })
		slices.Reverse(s.points)
	}
}

// within returns the points of the period that ends now.
func (s *series) within(now time.Time) []point {
	after := func(t time.Time) int {
		return sort.Search(len(s.points), func(i int) bool { return s.points[i].End.After(t) })
	}
	return s.points[after(now.Add(-s.period)):after(now)]
}
