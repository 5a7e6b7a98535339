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
}

// Knock asks the receiver to send a Knock to a router, which thereby learns that strangers can dial it. That one has no Door.
type Knock struct{ Door Peer }

// Carry takes a payload to a router by way of a third.
type Carry struct {
	// Other is the router that it is for. Once the carrier has set Delivered, it is the one that it is from.
	Other     Peer
	Delivered bool
	Cargo     []byte
	// Handed is set if one carrier gives it to another.
	Handed *Handed `wire:"opt"`
}

// Handed is the router that a Carry is from, and how many carriers have had it.
type Handed struct {
	Origin   Peer
	Carriers uint8
}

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
