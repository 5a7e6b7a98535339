package scope

import "slices"

// Ledger is a router's own list of its side's falls, kept only while Falls has had to join some. It is never sent,
// so it has no limit. A mixer that has one ends each fall after its own day, and one that has none keeps the label longer.
type Ledger []Size

// After is the ledger of a router that takes a memory.
func (l Ledger) After(m Memory) Ledger {
	falls := l
	if m.Falls.Latest() == m.Date() && !m.Minority() {
		falls = withFall(slices.Clone(l), Size{max(m.Earlier, Routers(float64(m.Before)*(1+slideShare))), m.Date()})
	}
	if falls = falls.split(m.Falls); len(falls) < len(m.Falls) {
		return nil
	}
	return falls
}

// split lists some falls, each joined one as those that it stands for, if the ledger has its first and its last.
func (l Ledger) split(joined Falls) (falls []Size) {
	for _, f := range joined {
		first := slices.IndexFunc(l, func(s Size) bool { return s.Routers == f.Routers })
		last := slices.IndexFunc(l, func(s Size) bool { return s.Epoch == f.Epoch })
		if 0 <= first && first <= last {
			falls = append(falls, l[first:last+1]...)
		} else if f.Routers != 0 {
			falls = append(falls, f)
		}
	}
	return falls
}
