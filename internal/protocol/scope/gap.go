package scope

// Gap is a time that a labeled side knows nothing of, since it went on from a disk. The first router up after
// a power cut may have the oldest disk of all, and must not override what those of the others hold.
type Gap struct {
	// Rank is that of the memory on that disk, and Until the date of the first answer after it.
	Rank  int64 `json:"rank"`
	Until int64 `json:"until"`
}

// gapAfter is the Gap of the next memory, if that is labeled.
func (m Memory) gapAfter(c Census) Gap {
	if m.Gap == (Gap{}) && m.Count != 0 && c.Epoch-m.Epoch > mostRefused {
		return Gap{m.rank(), c.Epoch}
	}
	return m.Gap
}

// YieldsTo reports whether another memory is of a larger side within the gap, and would have prevailed had its router been up first.
// A label from before the gap may be that of a cut with the other on its far side, so it yields only to a larger size.
func (m Memory) YieldsTo(other Memory) bool {
	within := other.Date() < m.Gap.Until && other.rank() > m.Gap.Rank && other.Count > m.Count && !other.Guessed
	return within && (m.Since >= m.Gap.Until-mostRefused || max(other.Count, other.Usual) > m.Usual)
}

// ResumedFrom is the date of the last answer before the gap, if that is among the sizes and a router is older than the gap's end. Otherwise it is 0.
func (m Memory) ResumedFrom(o Origin) (date int64) {
	for _, k := range m.books().Sizes {
		if k.To < m.Gap.Until && o.Born < m.Gap.Until-mostRefused {
			date = max(date, k.From)
		}
	}
	return date
}
