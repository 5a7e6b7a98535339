package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// maxPoints is about what a phone's screen can tell apart.
const maxPoints = 120

// series holds at most one point for each step, in order of time.
type series struct {
	period, step time.Duration
	// keepFewest makes a step keep its answer with the fewest routers, instead of its newest.
	keepFewest bool
	points     []point
}

func (s *series) stepOf(p point) int64 { return p.End.UnixMicro() / s.step.Microseconds() }

// add reports whether p is the first of its step. Points leave only to make room, the one
// farthest from p first, so that a clock that is wrong for a while cannot wipe the month.
func (s *series) add(p point) (first bool) {
	i, found := slices.BinarySearchFunc(s.points, s.stepOf(p), func(q point, step int64) int { return cmp.Compare(s.stepOf(q), step) })
	if found {
		if !s.keepFewest || p.outweighs(s.points[i]) {
			s.points[i] = p
		}
		return false
	}
	s.points = slices.Insert(s.points, i, p)
	if last := len(s.points) - 1; last > maxPoints { // one is spare, for widen to see
		farthest := 0
		if s.points[last].End.Sub(p.End) > p.End.Sub(s.points[0].End) {
			farthest = last
		}
		s.points = slices.Delete(s.points, farthest, farthest+1)
	}
	return true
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
