package protocol

// WordFor is an operator's word that the routers which the side is missing are gone for good. It changes nothing.
// Without an answer, what the router sees stands in for one, dated no later than any that may still come.
func (n *Node) WordFor(now Instant) Word {
	m := n.memory
	if m.Epoch == 0 || n.newest(now) != nil {
		return Word{Date: m.Date(), Count: m.Count, Since: m.Since, Newcomers: m.Newcomers + m.Joining}
	}
	date := n.dateOf(n.env.Schedule.Ended(n.env.Clock.At(now))) - 1
	if n.presence.Count() == 0 { // it has only its own clock, which may be fast
		date = min(date, m.Date()+1)
	}
	had := int(max(m.Count+m.Joining, m.Usual))
	count := uint32(min(n.mayBeThere(had), had))
	return Word{Date: max(date, m.Date()), Count: count, Since: m.Since, Newcomers: count, Unsure: count > 1}
}

// mayBeThere is how many routers a side without an answer can have left. One that is no contact, as behind NAT, is not known to be missing.
func (n *Node) mayBeThere(had int) int {
	links, live := n.presence.Count(), n.sampler.Count()-n.sampler.Unanswering()
	if links == 0 {
		return 1
	}
	if n.orphaned() { // it has had no time to learn who they were
		had = 0
	}
	return max(1+links, 1+live, had-n.sampler.Unanswering())
}

// AcceptLosses hands a word in until the side is whole. One that has been acted on, or is out of date, does no harm.
func (n *Node) AcceptLosses(now Instant, word Word) {
	n.Tick(now)
	n.label.word = word
	n.sampler.Settle()
}

// Needs reports whether a word must be given again after a restart from a disk that holds some memory.
func (n *Node) Needs(word Word, onDisk Memory) bool {
	return n.label.word == word || onDisk.Date() <= word.Date && word.Date < n.memory.Date()
}
