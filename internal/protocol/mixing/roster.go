package mixing

import (
	"tidepool.example/tidepool/internal/protocol/sampling"
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// The audit follows wills, so a group of mixers that are each other's executors is watched by nobody else. If the few through whom
// it has mixed then fail, the rest would seal without its terms, and no canvass would show that: all share one token.
// So the exchanges collect a roster of all who have mixed, the sketches one of all whom they cover, and a bound needs both to agree.

// roster is the mixers whose halves have reached this one.
type roster struct {
	others wire.Roster
	// dropped is set once a peer has turned out to keep none, as an earlier release does. It would not pass one on either.
	dropped bool
}

func (r *roster) add(theirs wire.Roster) {
	r.others, r.dropped = r.others|theirs, r.dropped || theirs == 0
}

// mixed is the roster with this mixer, or 0 if it keeps none. In a large mesh it would be full, and tell nothing.
func (m *Mixer) mixed() wire.Roster {
	if m.roster.dropped || m.council.Memory.Count > sampling.MostContacts {
		return 0
	}
	return m.roster.others | wire.RosterOf(m.ranks[0])
}

// noteCanvassed adds those who share the token, though the mixer that gave it to them failed before it brought any half back.
func (m *Mixer) noteCanvassed(c *wire.Canvass) {
	if c.Circle == wire.CircleOf(m.lead) {
		m.roster.others |= c.Mixed
	}
}

// cover is called once the mixer has reported for itself and its wards.
func (m *Mixer) cover(r *rollCall) {
	r.covered |= wire.RosterOf(m.ranks[0])
	for _, w := range m.wards {
		r.covered |= wire.RosterOf(m.rankOf(w.ID))
	}
}

// noteCovered takes the roster of a sketch that has been merged.
func (m *Mixer) noteCovered(r *rollCall, swap *wire.Seal) {
	r.covered |= swap.Covers
	m.roster.dropped = m.roster.dropped || swap.Reported && swap.Covers == 0
}

// covers is the roster to send with the sketch.
func (m *Mixer) covers(r *rollCall) wire.Roster {
	if m.mixed() == 0 {
		return 0
	}
	return r.covered
}

// reportUncovered leaves no bound in a sketch that is about to be trusted, though it lacks a mixer.
func (m *Mixer) reportUncovered(r *rollCall) {
	if r.phase == gossiping && m.mixed()&^r.covered != 0 && r.Trusted(m.env) {
		m.report(r, unaudited, seal.Boundless, 0)
	}
}
