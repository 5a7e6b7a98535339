package presence

// AskALink tests the line with the shortest round trip that there is.
func (p *Presence) AskALink() (sent bool) {
	return len(p.links) > 0 && p.beat(&p.links[p.env.Rand.IntN(len(p.links))], p.slot, true)
}

// Replies counts the beats that may have answered an ask.
func (p *Presence) Replies() int { return p.spell.replies }
