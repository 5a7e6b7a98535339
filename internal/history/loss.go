package history

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool"
)

// maxFalls bounds a loss's falls. The least of the later ones gives up its time, and stays in the total.
const maxFalls = 8

// step is two readings with no answer between them that tells when the count changed.
type step struct {
	From reading `json:"from"`
	To   reading `json:"to"`
}

func (s step) dated(epoch time.Duration) bool {
	return s.To.At.Sub(s.From.At).Abs() <= blurEpochs*epoch
}

// loss holds the readings that show a region below its earlier most. Counts show no cause, so it holds none.
type loss struct {
	Group string  `json:"group"`
	Most  reading `json:"most"`
	// Falls is oldest first, never empty, and never changed in place.
	Falls  []step  `json:"falls"`
	Lowest reading `json:"lowest"`
	// End is zero while the loss lasts.
	End step `json:"end,omitzero"`
	// Partial is set if the mesh lacked routers of unknown regions at Most.
	Partial bool `json:"partial,omitempty"`
	// Unseen is set once two of its readings have been far apart, so that the region may have been back between them.
	Unseen bool `json:"unseen,omitempty"`
	// Witnessed is set if its first fall showed in an answer of this router's own. No peer is told.
	Witnessed bool `json:"witnessed,omitempty"`
	// FromSide is set if it has readings of a side of under half, beside which there may have been a larger. No peer is told.
	FromSide bool `json:"from_side,omitempty"`
	// MovedFrom is its date before a leap, until an answer shows that it has outlasted that leap. If it has not, peers list it under this date.
	MovedFrom time.Time `json:"moved_from,omitzero"`
}

func (l loss) open() bool       { return l.End.To.At.IsZero() }
func (l loss) since() time.Time { return l.Falls[0].To.At }
func (l loss) depth() float64   { return l.Most.above(l.Lowest).Low }

// readings lets the caller change them all.
func (l *loss) readings() []*reading {
	all := []*reading{&l.Most, &l.Lowest, &l.End.From, &l.End.To}
	l.Falls = slices.Clone(l.Falls)
	for i := range l.Falls {
		all = append(all, &l.Falls[i].From, &l.Falls[i].To)
	}
	return all
}

// below reports whether one reading lies under another by enough to matter to this region.
func (l loss) below(now, earlier reading) bool {
	return exceeds(earlier.above(now), l.Most.Count.number(), slightShare, 1)
}

// recovered goes by the least that the region holds, so doubt alone is never a return.
func (l loss) recovered(now reading) bool {
	least, most := now.Count.number(), l.Most.Count.number()
	least.High = least.Low
	return least.Served && !exceeds(shortfall(most, least), most, slightShare, 1)
}

// follow takes a further step of the region.
func (l *loss) follow(s step, epoch time.Duration) {
	l.Unseen, l.MovedFrom = l.Unseen || !s.dated(epoch), time.Time{}
	if l.Most.above(s.To).Low > l.depth() {
		l.Lowest = s.To
	}
	if !l.below(s.To, s.From) {
		return
	}
	if l.Falls = append(slices.Clip(l.Falls), s); len(l.Falls) > maxFalls {
		least := slices.MinFunc(l.Falls[1:], func(a, b step) int { return cmp.Compare(a.From.above(a.To).Low, b.From.above(b.To).Low) })
		l.Falls = slices.DeleteFunc(l.Falls, func(s step) bool { return s == least })
	}
}

// public states an open loss as of the region's newest reading, and one that has ended at its lowest.
func (l loss) public(now reading, epoch time.Duration) tidepool.Loss {
	falls := l.Falls
	if !l.open() {
		now = l.Lowest
		for len(falls) > 1 && falls[len(falls)-1].To.At.After(now.At) {
			falls = falls[:len(falls)-1]
		}
	}
	out := tidepool.Loss{
		Group: l.Group, Count: new(now.Count.number()), Before: l.Most.Count.number(), BeforeAt: l.Most.At, Missing: l.Most.above(now),
		After: falls[0].From.At, Since: l.since(), Until: l.End.To.At, Undated: l.Unseen || !falls[0].dated(epoch), Partial: l.Partial,
	}
	// Of each fall, only the part counts that no later reading has made good.
	for i, fall := range slices.Backward(falls) {
		part := fall.From.above(higher(fall.To, now))
		if now = higher(now, fall.From); i == 0 {
			out.Fell = &tidepool.Span{Low: max(0, part.Low), High: max(0, part.High), Served: true}
		} else if part.Low > 0 {
			out.Later = slices.Insert(out.Later, 0, tidepool.Fall{Missing: part, After: fall.From.At, Since: fall.To.At})
		}
	}
	if !l.End.dated(epoch) {
		out.LastSeen = l.End.From.At
	}
	if !l.open() && !l.recovered(l.End.To) {
		out.StillMissing = new(l.Most.above(l.End.To))
	}
	return out
}

func higher(a, b reading) reading {
	if b.Count.number().Value > a.Count.number().Value {
		return b
	}
	return a
}
