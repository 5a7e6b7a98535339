package wire

// Backing is the most support that one router has lately seen for a mesh time. The zero Backing says nothing.
type Backing struct {
	// Routers kept that time, and Clocks wall clocks showed it.
	Routers uint8 `wire:"gate"`
	Clocks  uint8
	// Life is how much longer that may be believed, in 240ths of an epoch.
	Life uint8
	// Run is how long the time has been kept.
	Run Run
	// Stopwatch is the sender's, if it has one.
	Stopwatch *Stopwatch `wire:"added,opt"`
}

// StopwatchNames masks the bits of a Stopwatch's name.
const StopwatchNames = 1<<48 - 1

// Stopwatch is a time that routers keep by their uptimes alone.
type Stopwatch struct {
	Name uint64 `wire:"bits=48"`
	// At is what it shows, and Held what it showed when the sender began to keep it, in milliseconds.
	At   int64 `wire:"varint"`
	Held int64 `wire:"varint"`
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

// MetUnits of a Probe's Met make an epoch.
const MetUnits = 256

// Run is an unbroken stretch of one mesh time. A leap ends it, and so does a moment at which no router keeps it.
type Run struct {
	// Since is what that time showed when the run began, in seconds.
	Since uint64 `wire:"varint"`
	// Before is the same for a run that routers left by a leap back to this one, or 0.
	Before uint64 `wire:"gate,varint"`
	// Lead is the size of that leap in seconds, rounded up.
	Lead uint64 `wire:"varint"`
}
