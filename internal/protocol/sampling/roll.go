package sampling

import "tidepool.example/tidepool/internal/protocol/wire"

// MayAnswer counts the contacts that have not left two probes unanswered.
func (s *Sampler) MayAnswer() int { return s.Count() - s.Unanswering() }

// AskOn probes a batch of those, from a place in the table on, and returns the place for the next.
func (s *Sampler) AskOn(place int) int {
	for sent, left := 0, s.Count(); sent < largestBatch && left > 0; left-- {
		if place = (place + 1) % s.Count(); s.contacts.all[place].silences() <= 1 {
			s.probeAside(s.contacts.address(place), 0)
			sent++
		}
	}
	return place
}

// Unheard lists the contacts that are not known to answer, and have left at least so many probes unanswered.
func (s *Sampler) Unheard(probes uint8) (addresses []wire.Address) {
	for i, k := range s.contacts.all {
		if !answering(k) && k.silences() >= probes {
			addresses = append(addresses, s.contacts.address(i))
		}
	}
	return addresses
}
