package wire

// Find asks any router for the way to the seat of an id.
type Find struct {
	Target ID
	// Sent is the sender's clock, for the reply to echo. It is never 0.
	Sent uint16
	// Table asks a keeper for those that it knows at every level.
	Table bool
	// Searching is set if the sender has no seat, or would leave its own.
	Searching bool
}

// MaxLeads is the most keepers that Directions name.
const MaxLeads = 126

// Directions answer a Find. They also answer any message that has come to the wrong router, and then echo nothing.
type Directions struct {
	Echo uint16 `wire:"opt"`
	// Target is that of the Find, if it is not the receiver's own id.
	Target    ID `wire:"opt"`
	Questions Questions
	// Ring is the sender's.
	Ring Ring
	// Home is the target's seat if the sender keeps that, and otherwise the sender's own, unless it has lost it.
	Home Home
	// Keeps is set if the sender is a keeper, and Stranded if it has lately failed to read most keepers of its seat.
	Keeps, Stranded bool
	// Kept is set if it has just heard a keeper of its own seat, or of one on the way there.
	Kept bool
	// Wait is set in place of any keeper, for a searching router that must wait its turn. It may ask again from this pass on.
	Wait Pass `wire:"opt,date"`
	// Leads are keepers that are nearer to the target.
	Leads []Peer `wire:"max=126"`
}

// Stage is a step of choosing a seat's next keepers.
type Stage uint8

// The stages. A proposer commits once most keepers of each Config that is to end have pledged.
const (
	Propose Stage = iota
	Pledge
	Commit
	Committed
	// Withdraw answers a Pledge to a proposal that has been given up.
	Withdraw
)

// MaxHeirs is the most seats that one splits into at once.
const MaxHeirs = 16

// Renewal is a message of that choice. Its pass is the first of the heirs.
type Renewal struct {
	Stage Stage `wire:"bits=3"`
	// Config is the Tag of the one that is to end.
	Config uint32
	// Heirs come with a Commit. Each router of the seat belongs to exactly one.
	Heirs []Config `wire:"max=16"`
}
