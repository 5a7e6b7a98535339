package wire

// Backing is the most support that one router has lately seen for a mesh time. The zero Backing says nothing.
type Backing struct {
	// Routers kept that time, and Clocks wall clocks showed it.
	Routers, Clocks uint8
	// Life is how much longer that may be believed, in 240ths of an epoch.
	Life uint8
	// Run is how long the time has been kept.
	Run Run
}

func (b *Backing) code(c *codec) {
	if fixed(c, &b.Routers, 1); b.Routers > 0 {
		fixed(c, &b.Clocks, 1)
		fixed(c, &b.Life, 1)
		b.Run.code(c)
	}
}

// Poll says why a Probe asks for nothing but the time. Such a probe may go to a caller, and so is no proof that strangers can reach it.
type Poll uint8

// The polls.
const (
	NoPoll Poll = iota
	// PollVote wants only the receiver's vote.
	PollVote
	// PollDispute also wants it to ask its own peers, since the sender doubts its mesh time.
	PollDispute
	// PollLeapt says that the sender has just changed to another time.
	PollLeapt
)
