package saving

// Acquaintance is how many contacts a process last had. It loses one that turns out to be its own address.
type Acquaintance int

// Grew reports whether the state is to be offered at once for the sake of a new contact, which may be the last that runs after a crash.
func (a *Acquaintance) Grew(contacts int) bool {
	before := int(*a)
	*a = Acquaintance(contacts)
	return before < contacts && contacts <= enoughContacts
}
