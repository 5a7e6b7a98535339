package wire

// Want is when an Offer is to be answered.
type Want uint8

// The wants.
const (
	// WhenReady is for a partner that is chosen before the pass closes.
	WhenReady Want = iota
	// NowAndWhenReady also asks for a sign of life.
	NowAndWhenReady
	// NowOnly is for a keeper that has enough partners waiting.
	NowOnly
)

// Offer asks a keeper for its half at the level at which their ids first differ. If it has no partner there, it makes the same offer in return.
type Offer struct {
	// Frame is that of the level, and Name that of the sender's ring.
	Frame, Name uint32
	// History is the Digest of one that the sender has, and that the Half need not repeat.
	History uint32
	Want    Want `wire:"bits=2"`
	// Behind is set if the sender lacks the outcome of the pass before. Base is then the Tag of its newest.
	Behind bool
	Base   uint16 `wire:"if=Behind"`
	// Contact is an able router of the sender's seat.
	Contact Contact
}

// Half answers an Offer.
type Half struct {
	Frame uint32
	// History is that of the mass's ring, unless the Offer has named it.
	History *History `wire:"opt"`
	// Neighbor is another keeper of the sender's half.
	Neighbor Peer
	// Mass is nil if it is not ready yet.
	Mass *Mass `wire:"opt"`
}

// Mass is all that a pass has gathered from the seats of one half.
type Mass struct {
	// Routers took part, and Deaf of them did not hear their acknowledgements.
	Routers uint32 `wire:"varint"`
	Deaf    uint32 `wire:"opt,varint"`
	// Lossy is about how many were on paths that lose much.
	Lossy uint32 `wire:"opt,varint"`
	// Shape is the sum of the seats' lines.
	Shape uint32
	// Flawed is set if some seat may lack a router that it should have, or the seats remember different shapes.
	Flawed bool
	// Revision is that of the sums. Mixed is set if they lack routers that have entered under another.
	Revision RevisionTag `wire:"opt"`
	Mixed    bool
	// Ring is the latest that any of them remembers.
	Ring Ring `wire:"without=History"`
	// Sure and Doubted are each a tally.Sum, and News is the label's.
	Doubted []byte `wire:"opt"`
	News    []byte `wire:"opt"`
	Sure    []byte `wire:"opt"`
	// Replies are a rider.Sum. Only a Ride has them.
	Replies []byte `wire:"opt"`
	// Sides are in the order of their names.
	Sides []SideMass `wire:"max=3"`
}

// MaxSides is the most that a pass sums apart, as after a cut into four.
const MaxSides = 3

// SideMass is Mass for the entries that have one Return.Side.
type SideMass struct {
	Name    uint16
	Routers uint32 `wire:"varint"`
	Mixed   bool
	// First and Last bound the Return.Left of those that are in.
	First, Last   Pass   `wire:"opt,date"`
	Sure, Doubted []byte `wire:"opt"`
}
