package mixing

// Recall takes in the node's news, and its memory again. A goodbye, or the answer of a slow pass, may come once the next has begun.
// counted says that the memory is that of an answer which covers the node.
func (m *Mixer) Recall(counted bool) {
	if m.basis == 0 {
		return
	}
	news := m.node.News(m.epoch)
	if m.begun && !m.hasEntry(m.env.ID) { // its return goes only with its record, or it would be back and not counted
		news = news.WithoutOwnReturn()
	}
	if m.council.News = m.council.News.With(news); counted {
		m.witness(m.node.Memory(), false)
	}
}
