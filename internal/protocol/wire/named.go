package wire

// MixersIn lists the mixers that a message tells its receiver of.
func MixersIn(message InPass) []Address {
	switch m := message.(type) {
	case *Meet:
		return m.Peers
	case *Will:
		return m.Executors
	case *Offer:
		return m.Peers
	case *Accept:
		return m.Peers
	case *Reservation:
		if m.Granted {
			return m.Executors
		}
		return []Address{m.Other}
	}
	return nil
}
