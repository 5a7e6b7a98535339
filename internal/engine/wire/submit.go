package wire

// Standing is how a pass is to take a router.
type Standing uint8

// The standings.
const (
	// In is for a router that was connected for the whole epoch, and Out for one that may be left out.
	In Standing = iota
	Out
	// InDoubt is for one of which neither can be shown.
	InDoubt
	// Joining is for one that started after the epoch did.
	Joining
)

// Entry is one router's part in a pass.
type Entry struct {
	Standing Standing `wire:"bits=2"`
	// Blurred is set if the router's own evidence lets the epoch leave it out. It is then never in doubt.
	Blurred bool
	// Record is a tally.Entry under the Revision. It is left out if it cannot count.
	Record   []byte      `wire:"opt"`
	Revision RevisionTag `wire:"opt"`
	// Report is for the label, and Undated has the fields whose values wait for the time.
	Report  []byte `wire:"opt"`
	Undated uint64 `wire:"opt,varint"`
	// Replies are to the one-off questions, as package rider writes them.
	Replies []byte `wire:"opt"`
	Return  Return
}

// Excused reports whether the router is out by its own evidence. Such routers come and go, so a ring's size leaves them out.
func (e *Entry) Excused() bool { return e.Standing == Out && e.Blurred }

// MayCount reports whether the entry needs its Record.
func (e *Entry) MayCount() bool {
	counts := func(s Standing) bool { return s == In || s == InDoubt }
	return counts(e.Standing) || e.Return.Side != 0 && counts(e.Return.Standing)
}

// Return is a router's part in the answer of a side that has lately come back. Side has the low bits of the name that its ring had.
type Return struct {
	Side     uint16   `wire:"gate"`
	Standing Standing `wire:"bits=2"`
	// Left is the last settled pass of that ring that the router knows of.
	Left Pass `wire:"date"`
}

// SideAnswer is that answer, for the pass before the message's own.
type SideAnswer struct {
	// Routers of the side took part, and Joining is for the whole ring.
	Routers, Joining uint32 `wire:"varint"`
	Revision         RevisionTag
	// Holding is for an Auditor, and 0 without one.
	Holding uint64 `wire:"opt"`
	Totals  []byte
}

// MaxTries is the most that a router makes for one pass.
const MaxTries = 1<<6 - 1

// MaxScore is that of a router whose first try has been enough for so many passes running.
const MaxScore = 1<<4 - 1

// Receipt is what a router says of the way back to it. Within a pass, a later one replaces an earlier.
type Receipt uint8

// The receipts.
const (
	// Expected is for a router that had one in its last pass, and has not yet waited long.
	Expected Receipt = iota
	// Overdue makes a doubt of the entry: the router may be beyond a one-way cut.
	Overdue
	// Received undoes that.
	Received
	// Absent is for a keeper's own use. It marks the last row of a router that may have gone unheard.
	Absent
)

// Submit gives a router's entry to a keeper.
type Submit struct {
	Try     uint8   `wire:"bits=6"`
	Receipt Receipt `wire:"bits=2"`
	// Stray is set if the router cannot reach its own seat, and asks any other to take it as a doubt.
	Stray bool
	// Score is 0 unless the router could keep a seat. If it does not know, it may set Knock to find out.
	Score uint8 `wire:"bits=4"`
	Knock bool
	// Home is a digest of the newest Config that it has, and Base is the Tag of its newest outcome.
	Home uint8
	Base uint16
	// Questions are the sender's for the pass, and Asks is a hint of its one-off ones.
	Questions Questions
	Asks      uint16 `wire:"opt"`
	Kin       uint8
	Evidence  Evidence
	Entry     Entry
}

// Status is what has become of an entry.
type Status uint8

// The statuses.
const (
	// Held by most keepers of the router's seat.
	Held Status = iota
	// Doubted is Held by another seat.
	Doubted
	// Closed is for an entry that came too late, or that the seat has no room for.
	Closed
)

// Ack answers a Submit. One more follows if an outcome comes later.
type Ack struct {
	Try    uint8  `wire:"bits=6"`
	Status Status `wire:"bits=2"`
	// Stamp is the keeper's clock, and Waited how long it has had the Submit, in units of WaitedPart.
	Stamp   uint16
	Waited  uint8
	Outcome *Outcome `wire:"opt"`
	Home    *Home    `wire:"opt"`
	// Side is for a router whose entry has a Return.
	Side *SideAnswer `wire:"opt"`
}

// WaitedPart of an epoch is the unit of Ack.Waited.
const WaitedPart = 9600

// Row is an entry as keepers hold it.
type Row struct {
	ID      ID
	Receipt Receipt `wire:"bits=2"`
	Entry   Entry
}

// Hears reports whether the router may be taken to hear its seat.
func (r *Row) Hears() bool { return r.Receipt == Expected || r.Receipt == Received }

// MaxRows is the most in one batch.
const MaxRows = 62

// Batch is some rows that one keeper has taken from routers. Origin is that keeper's rank, and Number counts its batches.
type Batch struct {
	Rows   []Row  `wire:"gate,max=62"`
	Origin uint8  `wire:"bits=3"`
	Number uint16 `wire:"varint"`
}

// Brief is one of the sender's own batches, told by how its rows differ from the seat's last roster. Check is the checksum of the whole Batch.
type Brief struct {
	Number uint16 `wire:"varint"`
	Check  uint32
	Rows   []BriefRow `wire:"max=62"`
}

// BriefRow is a Row. Known is set if the last roster has the router, whose id then ends in Key, and Same if it has that entry too.
type BriefRow struct {
	Known, Same bool
	Receipt     Receipt `wire:"bits=2"`
	Key         uint16  `wire:"if=Known"`
	ID          ID      `wire:"unless=Known"`
	Entry       Entry   `wire:"unless=Same"`
}

// Numbers is a set of batch numbers, one bit each.
type Numbers struct {
	Bits []byte `wire:"opt"`
}

// Sync is all that passes between the keepers of a seat while they gather entries.
type Sync struct {
	// Config is its Tag.
	Config uint32
	// Holds has the batches that the sender holds, by origin.
	Holds []Numbers `wire:"max=5"`
	// Wants is set if the sender waits for a reply, and Echo in that reply.
	Wants, Echo bool
	// Closed is set once it takes no more entries. Heard then says that most keepers hear it and it them, and Awake that it has not stalled.
	Closed, Heard, Awake bool
	// Open is set if strangers have dialled it, and SawClose if it has had word of the receiver's close.
	Open, SawClose bool `wire:"if=Closed"`
	// Base is the Tag of its newest outcome, and Behind how many passes before this one that was.
	Base   uint16 `wire:"if=Closed"`
	Behind uint8  `wire:"if=Closed"`
	Batch  Batch
	// Brief stands for the Batch.
	Brief *Brief `wire:"opt"`
	// Sent is the sender's clock if it Wants a reply, and that of the Sync that an Echo answers.
	Sent uint16
}

// CatchUp gives an outcome to a keeper that has missed it.
type CatchUp struct{ Outcome Outcome }

// Goodbye tells of a polite leave, for the label. Whoever gets it adds it to its own next entries.
type Goodbye struct{ Leave []byte }
