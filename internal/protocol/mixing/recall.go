package mixing

// Recall takes in the node's news, and its memory again. A goodbye, or the answer of a slow pass, may come once the next has begun.
// counted says that the memory is that of an answer which covers the node.
func (m *Mixer) Recall(counted bool) {
	if m.basis == 0 {
		return
	}
	if m.council.News = m.council.News.With(m.node.News(m.epoch)); counted {
		m.witness(m.node.Memory(), false)
	}
}
