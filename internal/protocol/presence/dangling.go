package presence

// Dangling reports whether at most one link has been heard in this slot or the last. A small piece of a side nearly always has such a node.
// A new link counts as heard, so a node that picks one on this ground soon has none.
func (p *Presence) Dangling() bool {
	heard := 0
	for i := range p.links {
		if p.links[i].heard&3 != 0 {
			heard++
		}
	}
	return heard <= 1
}
