package wire

// Contact is the address of a router that strangers can dial. Kin is the same for routers of one locality, and 0 if it is unknown.
type Contact struct {
	Addr Address
	Kin  uint8
}

// WantContacts asks for some contacts, and for those of a kin above all.
type WantContacts struct{ Kin uint8 }

// MaxContacts fill one datagram.
const MaxContacts = 62

// Contacts answers that.
type Contacts struct {
	List []Contact `wire:"max=62"`
	// Seen is the address from which the request came, unless it was carried.
	Seen Address
}

// Knock asks the receiver to send a Knock to a router, which thereby learns that strangers can dial it. That one has no Door.
type Knock struct{ Door Peer }

// MaxCarriers is the most that a route has.
const MaxCarriers = 8

// Carry takes a payload to a router by way of others. Each address is the one that the router next to it on the route uses, so the reply can go back through any NAT.
type Carry struct {
	// Seeks is set if no round trip has proved the route. The last carrier then also hands a copy to another, and the receiver answers with an empty Carry.
	Seeks bool
	// Behind are those that had it before the sender, the origin first. Ahead are those that are to have it after the receiver.
	Behind []Peer `wire:"max=8"`
	Ahead  []Peer `wire:"max=8"`
	Cargo  []byte
}

// Valid implements codec.Validator.
func (c *Carry) Valid() bool { return len(c.Behind)+len(c.Ahead) <= MaxCarriers }

// MaxBody bounds a message at the 120 kB that the widest mesh file needs, with the replies to one-off questions.
const MaxBody = 150_000

// Fragment is the head of a payload that is too long for a datagram, or a row of its body. Body is the checksum of that, and Length its length.
type Fragment struct {
	Body   uint32
	Length uint32 `wire:"varint"`
	Head   bool
	Part   []byte
}

// Valid implements codec.Validator.
func (f *Fragment) Valid() bool { return 0 < f.Length && f.Length <= MaxBody && len(f.Part) > 0 }

// Echo follows a burst of fragments, and is sent Back.
type Echo struct {
	Number uint8
	Back   bool
}
