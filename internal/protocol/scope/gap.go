package scope

import (
	"cmp"
	"time"
)

// Only hubs and the new routers around them begin a mesh while others' disks hold one. More than fewFounders are a launch.
const fewFounders = 8

// Gap is a time that a side knows nothing of, since it went on from a disk or from none. The first router up after
// a power cut may have the oldest disk of all, and must not override what those of the others hold.
type Gap struct {
	// Rank and From are the rank and date of the memory on that disk, and Until is the date of the first answer after it.
	Rank  int64 `json:"rank"`
	From  int64 `json:"from"`
	Until int64 `json:"until"`
	// Timed is the date at which mesh time caught up with the calendar, or 0. Till then the side could not know how long it had been off.
	Timed int64 `json:"timed,omitempty"`
	// Went is that of the memory on that disk.
	Went int64 `json:"went,omitempty"`
	// Forgiven is set if From is the date of an operator's word, which outdates every disk that is no later.
	Forgiven bool `json:"forgiven,omitempty"`
}

func (g Gap) holds(m Memory) bool {
	return m.Date() < g.Until && m.rank() > g.Rank && (!g.Forgiven || m.Date() > g.From)
}

// mayHaveMissed reports whether a memory of a larger size may be from a gap whose end no clock has dated.
func (m Memory) mayHaveMissed(other Memory) bool {
	undated := m.Ahead != 0 && other.Ahead != m.Ahead || other.Date() < m.Gap.Timed
	// A word is not to be undone, though it was given before this gap.
	gaveUp := m.Gap.Forgiven || m.Shrank <= m.Gap.From && m.accountsFor(other, other.Shrank)
	return m.Gap != Gap{} && undated && other.rank() > m.Gap.Rank && other.size() > m.size() && !gaveUp
}

// forgivenTo is the gap after a word of some date, or of none.
func (g Gap) forgivenTo(date int64) Gap {
	if date != 0 && g.From <= date && date < g.Until {
		g.From, g.Forgiven = date, true
	}
	return g
}

// gapAfter is the Gap of the next memory. It lasts as long as the label, and on a whole side of a few routers for a day.
func (m Memory) gapAfter(c Census, next Memory, length time.Duration) Gap {
	gap, labeled := m.Gap, next.Usual != 0
	switch {
	case m.Since != 0 && gap != Gap{}:
	case m.Epoch == 0 && c.Count < fewFounders, m.Count != 0 && c.Epoch-m.Epoch > mostRefused:
		gap = Gap{Rank: m.rank(), From: m.Epoch, Until: c.Epoch, Went: m.Went}
	case labeled:
		return Gap{}
	}
	if !labeled && (c.Count >= fewRouters || hoursBetween(gap.Until, c.Epoch, length) > fallHours) {
		return Gap{}
	}
	return gap
}

// YieldsTo reports whether another memory is of a larger side within the gap, and would have prevailed had its router been up first.
// A label from before the gap may be that of a cut with the other on its far side, so it yields only to a larger size, or to its own end.
func (m Memory) YieldsTo(other Memory) bool {
	within := (m.Gap.holds(other) || m.mayHaveMissed(other)) && other.Count > m.Count && !other.Guessed
	return within && (other.size() > m.Usual || m.Since >= m.Gap.Until-mostRefused && other.accountsFor(m, m.Gap.From) || m.EndedBy(other, m.Count))
}

// EndedBy reports whether a larger side has been whole at less than the usual size since the label began.
// It has then written off losses that this side still waits for, by an operator's word or by time.
// met is this side's count before the other's routers began to come.
func (m Memory) EndedBy(other Memory, met uint32) bool {
	wholeAt := other.Date()
	if other.Usual != 0 {
		wholeAt = other.Since - mostRefused // two sides may date one cut so far apart
	}
	larger := other.Count > met && uint64(m.Count) <= uint64(met)+uint64(other.Count)
	return larger && m.Since < wholeAt && other.Date() < m.Date() && !other.Guessed && other.size() < m.Usual && other.accountsFor(m, m.Since)
}

// recalls reports whether a pass goes on from the memory that was recalled in it.
// A side that is whole, or whose label rests on no gap, gives way only if as many routers have come as it had.
func (m Memory) recalls(c Census) bool {
	if c.Word.Count != 0 && c.Word.Date == m.Date() { // the word is about this very answer, and outdates any disk
		return false
	}
	doubled := func(count uint32) bool { return uint64(c.Count)+uint64(c.Joining) >= 2*uint64(count) }
	met := m.met(c)
	return m.YieldsTo(c.Recalled) && (m.Usual != 0 || doubled(m.Count)) || m.EndedBy(c.Recalled, met) && doubled(met)
}

func (m Memory) met(c Census) uint32 { return min(cmp.Or(c.Met, m.Count), m.Count) }

// recalled is that memory, with no fewer routers than this side has seen. If it had given this side's routers up, they are back, and make up for none of its own.
func (m Memory) recalled(c Census) Memory {
	other := c.Recalled
	if met := m.met(c); m.EndedBy(other, met) {
		other.Count = min(other.Count+met-min(met, m.Newcomers), m.Usual)
	}
	other.Joining = max(other.total(), m.total()) - other.Count
	return other
}

// ResumedFrom is the date of the last answer before the gap, if that is among the sizes and a router is older than the gap's end. Otherwise it is 0.
// It is 0 too if the router's disk is from elsewhere, or is older and some router has gone since, as that may have been this one.
func (m Memory) ResumedFrom(o Origin, disk Memory) (date int64) {
	if disk.Minority() || disk.Founding != m.Founding || o.Born >= m.Gap.Until-mostRefused {
		return 0
	}
	for _, k := range m.books().Sizes {
		if k.To >= m.Gap.Until {
			continue
		}
		if disk.Date() < min(k.From, max(m.Shrank, m.Gap.Went)) { // a leave that came off an earlier size would come off this too
			return 0
		}
		date = max(date, k.From)
	}
	return date
}
