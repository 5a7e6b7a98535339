package wire

// What one-off questions add to the messages of a pass are riders. With none running, they take not one bit.

// Terms and sketches have further classes for the riders of a candidate: one for each, and then two that are either empty or unbounded.
const (
	MaxRiders = 4
	// ClassMissed says that some record lacks an entry for a rider, and ClassBeaten that some value belongs in a list that lacks it.
	ClassMissed = Classes + MaxRiders
	ClassBeaten = ClassMissed + 1
	AllClasses  = ClassBeaten + 1
)

// Asking tells a link of a one-off question, and of the epochs from First to Last in which it is asked.
type Asking struct {
	ID          uint32
	First, Last int64 `wire:"date"`
	// Reply marks the answer to one. It says that the sender Lacks the question, or else has the sender's Last.
	Reply, Lacks bool
	// Document goes only to a link that lacks it.
	Document []byte
	// Moved is how many ids the sender's time has leapt since the question began. First and Last are as they were before.
	Moved int64 `wire:"added"`
}

// Findings are the riders of the result with the same Side. Without a Candidate, it asks for them.
type Findings struct {
	Side uint64 `wire:"bits=48"`
	// Bound is as in a Result.
	Bound     [AllClasses - Classes]uint8
	Candidate string
	// Unheld has the items of its lists that are of no record in the seal.
	Unheld string `wire:"added"`
}
