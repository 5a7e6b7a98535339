package presence

// awaitFlood is for a node whose core is full. Where all are, the flood is late for all, and their candidacies would keep it so for slots.
// A flood still counts in the next slot, over links that worked in this one. So each link gets one beat, which asks for no reply.
func (p *Presence) awaitFlood() {
	if !p.won && !p.vacant() {
		p.standAt = max(p.standAt, p.env.TardyUntil())
	}
	if p.env.Due(p.standAt) || !p.env.Due(p.askAt) {
		return
	}
	for i := range p.links {
		if l := &p.links[i]; !l.told {
			p.beat(l, p.slot, false)
		}
	}
}
