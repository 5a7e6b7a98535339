package scope

// BehindTheDisks reports whether the clocks came back from a power cut before the date of the side's last saved answer, and have not been set since.
// Those that resume where they stopped are Stale too, but leave the date ahead by no more than DateOf adds.
func (m Memory) BehindTheDisks() bool { return m.Stale && m.Ahead > mostRefused+1 }
