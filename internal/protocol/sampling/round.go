package sampling

import (
	"math/bits"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A few routers that are cut off from many would take epochs to find, by chance, another few to which a path has opened.
// So each goes round all of its contacts in less than an epoch, and its side answers only while it keeps that up.

const (
	// A side with fewerLive contacts that answer goes round them. Two larger ones soon meet by chance.
	fewerLive = 6
	// RoundSlots make a round, so sides whose cut was over before an epoch have one winner by its end, even if spareSlots were missed.
	RoundSlots, spareSlots = 9, 2
	// PromptlyRecalled silent contacts are all probed within two slots in any case.
	PromptlyRecalled = 2 * mostRecalls
)

type round struct {
	next int
	// missed has bit i set if the probes that were due i slots ago were not sent.
	missed uint16
}

func (r *round) keptUp() bool {
	return bits.OnesCount16(r.missed&(1<<(RoundSlots+spareSlots)-1)) <= spareSlots
}

// goRound sends one slot's share of a round, and reports whether it has.
func (s *Sampler) goRound() bool {
	e, t, r := s.env, &s.contacts, &s.round
	if r.missed <<= 1; !s.small() || s.side.Usual <= PromptlyRecalled || len(t.all) <= PromptlyRecalled || s.Live() >= fewerLive {
		return false
	}
	if e.Rationed() {
		r.missed |= 1
		return false
	}
	count := min(max((len(t.all)+RoundSlots-1)/RoundSlots, mostRecalls), len(t.all))
	e.GrantMore(count)
	for range count {
		r.next = (r.next + 1) % len(t.all)
		s.probe(t.address(r.next), r.next, wire.Probe{})
	}
	return true
}
