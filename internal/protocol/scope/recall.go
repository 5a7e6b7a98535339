package scope

import "slices"

// YieldsTo reports whether another memory knows better how large the mesh is, as a disk may that boots after the side has answered.
func (m Memory) YieldsTo(other Memory) bool {
	switch {
	case other.Guessed, m.runsWhole() && other.Count <= m.Count:
		return false
	case other.Founding != m.Founding: // the smaller mesh has never had the other's missing, but one stray router is no mesh
		return other.size() > m.size() && other.Count > 1
	case other.size() > m.size(): // a lone router may have written off the rest in the very id in which they grew
		return other.Term() > m.Term() || other.Term() == m.Term() && m.size() == 1
	}
	// A larger side has written off routers that this one still waits for.
	return other.size() < m.Usual && other.Shrank > m.Term() && other.Count > m.Count
}

func (m Memory) runsWhole() bool { return m.Usual == 0 && !m.FromDisk }

// recalls reports whether a pass goes on from the memory that was recalled in it.
// A smaller side that returns never labels one that was whole without it, so as many routers must have come as that had.
func (m Memory) recalls(c Census) bool {
	if c.Word.Count != 0 && c.Word.Date == m.Date() && !m.FromDisk { // the word is about this very answer, and outdates any disk
		return false
	}
	doubled := uint64(c.Count)+uint64(c.Joining) >= 2*uint64(m.Count)
	return m.YieldsTo(c.Recalled) && (!m.runsWhole() || doubled)
}

// yieldingTo is the other memory, with no fewer routers than this side has seen, and its label's date.
func (m Memory) yieldingTo(other Memory) Memory {
	// If this side's routers were among those written off, they are back, and make up for none of the other's.
	if other.size() < m.Usual && m.Since < other.Shrank && !m.Resumed {
		other.Count = min(other.Count+m.Count-min(m.Count, m.Newcomers), m.Usual)
	}
	other.Joining = max(other.total(), m.total()) - other.proved()
	if other.Since == 0 && m.Since != 0 {
		other.Since = m.Since + max(other.Date()-m.Date(), 0)
	}
	return other
}

func (m Memory) awaitsOthersThan(other Memory) bool {
	return slices.ContainsFunc(m.Books.open().Leaves, func(l Move) bool { return !l.Back && !other.Awaits(l.Tag) })
}
