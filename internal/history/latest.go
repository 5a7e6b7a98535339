package history

import "slices"

// Latest is a Saved with only the month's last few points. Earlier programs wrote the month once a day, and kept this in their state meanwhile.
type Latest Saved

func (l Latest) hasStepOf(p point) bool {
	return slices.ContainsFunc(l.Month, func(q point) bool { return q.End.Truncate(monthStep).Equal(p.End.Truncate(monthStep)) })
}

// With brings a daily write up to date, if l followed it.
func (s Saved) With(l Latest) Saved {
	if s.At.IsZero() || l.At.Before(s.At) {
		return s
	}
	_, month := s.points()
	month, earlier := flatten(slices.DeleteFunc(month, l.hasStepOf), &layout{l.Columns, l.Measures})
	l.At, l.Month, l.Former = s.At, append(month, l.Month...), append(earlier, l.Former...)
	return Saved(l)
}
