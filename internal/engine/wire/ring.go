package wire

// Ring is what the seats that complete passes together remember, as of one pass. Package ring has the rules. The zero Ring has had no pass.
type Ring struct {
	Pass Pass `wire:"gate,date"`
	// Size is how many routers took part, whether or not they were counted.
	Size uint32 `wire:"varint"`
	History
}

// History is the part of a Ring that stays the same while all is calm.
type History struct {
	// Shape is the sum of the lines of its seats. The two sides of a cut cannot have the same, since only one has most keepers of any seat.
	Shape uint32
	// Trail has the shapes that it had before, the latest first.
	Trail [3]Former
	// Name is the Shape of its last settled pass, or 0.
	Name uint32
	// Run is the first of the settled passes that have followed each other up to this one. If this one is not settled it is 0.
	Run Pass `wire:"opt,date"`
	// Ended and Proven are from the runs before: the last settled pass, and the last that followed another.
	Ended  Pass `wire:"opt,date"`
	Proven Pass `wire:"opt,date"`
	// Parent is the name that it had before, up to the pass Renamed.
	Parent  uint32 `wire:"opt"`
	Renamed Pass   `wire:"opt,date"`
	// Calm is the first pass that may be settled, and Fell the last that lacked many routers of the one before.
	Calm Pass `wire:"opt,date"`
	Fell Pass `wire:"opt,date"`
	// Strained is the last in which loss was general, or that came after the ring had stopped working. No router's silence then shows a fault of its own.
	Strained Pass `wire:"opt,date"`
}

// Former is a shape that a ring had up to a pass, by its low bits.
type Former struct {
	Until Pass `wire:"gate,date"`
	Shape uint16
}

// Evidence is what a router can show of its connection to its ring. Each is a number of passes before the one that it submits to, up to Distant.
type Evidence struct {
	// Name has the low bits of its ring's. It is 0 if the router has never been in one.
	Name uint16
	// Settled is the last settled pass that it knows of.
	Settled uint8 `wire:"bits=7"`
	// Proved is the last pass of any kind, and Shape is that pass's if it was not settled.
	Proved uint8  `wire:"bits=7"`
	Shape  uint16 `wire:"opt"`
	// Held is the last pass in which its present seat has held its entry.
	Held uint8 `wire:"bits=7"`
}

// Distant is longer than any number of passes that matters.
const Distant = 1<<7 - 1

// Outcome is the newest that a keeper knows: its ring's last pass, and its last answer. Each part is left out if the receiver's base has the same.
type Outcome struct {
	// Base is the Tag of the outcome that this one builds on, or 0.
	Base uint16 `wire:"opt"`
	// Check has the low bits of the whole outcome's digest.
	Check uint32
	// Ago is how long before the message's own pass this one was, and Growth its Size less that of the base.
	Ago     int64    `wire:"varint"`
	Growth  int64    `wire:"opt,varint"`
	History *History `wire:"opt"`
	// AnswerAgo is how long before that the answer's pass was. It is -1 if there has been none.
	AnswerAgo int64 `wire:"opt,varint"`
	// Revision is the answer's, unless there is a base, which then has the same. RingCheck goes with it: a router that lacks it cannot use the Check.
	Revision  RevisionTag `wire:"opt"`
	RingCheck uint32      `wire:"opt"`
	// Verdict is the label's. Totals are a change from those of the base.
	NewVerdict bool
	Verdict    []byte `wire:"if=NewVerdict"`
	Totals     []byte `wire:"opt"`
}
