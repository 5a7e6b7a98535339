package saving

// Acquaintance is the most contacts that a process has had, while those were few.
type Acquaintance int

// Grew reports whether the state is to be offered at once for the sake of a new contact, which may be the last that runs after a crash.
func (a *Acquaintance) Grew(contacts int) bool {
	if contacts <= int(*a) || contacts > enoughContacts {
		return false
	}
	*a = Acquaintance(contacts)
	return true
}
