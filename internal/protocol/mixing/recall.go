package mixing

// Recall takes in the node's memory again, after an answer that covers the node. That of a slow pass may come once the next has begun.
func (m *Mixer) Recall() {
	if m.basis != 0 {
		m.witness(m.node.Memory(), m.node.Left(m.epoch))
	}
}
