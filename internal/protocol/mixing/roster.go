package mixing

import (
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// The audit follows wills, so a group of mixers that are each other's executors is watched by nobody else. If the few through whom
// it has mixed then fail, the rest would seal without its terms, and no canvass would show that: all share one token.
// So a mixer that keeps meeting the same partners enrols. The exchanges collect a roster of those, the sketches one of all whom they cover,
// and a bound needs both to agree. Where mixers are many hardly any enrols, so one word has room for a mesh of any size.

// A group shares about groupMarks, so that even one of five is not hidden by the marks of another.
const groupMarks = 20

// roster is the enrolled mixers that this one knows of.
type roster struct {
	// met has those whose halves have reached it, and canvassed those that it has heard of over links.
	met, canvassed wire.Roster
	// marks is how many are its own, or 0 until it enrols.
	marks uint8
	// dropped is set once a peer has turned out to keep none, as an earlier release does. It would not pass one on either.
	dropped bool
}

// noteRoster takes that of a booked exchange, once that has been counted.
func (m *Mixer) noteRoster(theirs wire.Roster) {
	r, t := &m.roster, m.Turn
	r.met, r.dropped = r.met|theirs, r.dropped || theirs == 0
	if r.marks == 0 && t.Partners < costlyPartners && t.Exchanges >= max(2*t.Partners, wire.MaxExecutors) {
		r.marks = uint8(min(max(groupMarks/(t.Partners+1), 1), wire.MaxMarks))
		r.met |= wire.RosterOf(m.ranks[0], r.marks)
	}
}

// mixed is the roster to send with a half or a canvass.
func (m *Mixer) mixed() wire.Roster { return m.roster.kept(m.roster.met | m.roster.canvassed) }

// covers is the one to send with a sketch.
func (m *Mixer) covers(r *rollCall) wire.Roster { return m.roster.kept(r.covered) }

func (r *roster) kept(mixers wire.Roster) wire.Roster {
	if r.dropped {
		return 0
	}
	return mixers | wire.EmptyRoster
}

// noteCanvassed adds those who share the token, though the mixer that gave it to them failed before it brought their roster back.
func (m *Mixer) noteCanvassed(c *wire.Canvass) {
	if c.Circle == wire.CircleOf(m.lead) {
		m.roster.canvassed |= c.Mixed
	}
}

// cover is called once the mixer has reported for itself and its wards. A ward that has not pledged may have enrolled.
func (m *Mixer) cover(r *rollCall) {
	r.covered |= wire.RosterOf(m.ranks[0], m.roster.marks)
	for _, w := range m.wards {
		if s := &w.inSeal; s.bond != nil {
			r.covered |= wire.RosterOf(m.rankOf(w.ID), s.bond.Marks)
		} else if !s.byWard {
			r.covered |= wire.RosterOf(m.rankOf(w.ID), wire.MaxMarks)
		}
	}
}

// noteCovered takes the roster of a sketch that has been merged.
func (m *Mixer) noteCovered(r *rollCall, swap *wire.Seal) {
	r.covered |= swap.Covers
	m.roster.dropped = m.roster.dropped || swap.Covers == 0
}

// reportUncovered leaves no bound in a sketch that is about to be trusted, though it lacks a mixer.
func (m *Mixer) reportUncovered(r *rollCall) {
	if r.phase == gossiping && m.roster.kept(r.owed|m.roster.canvassed)&^m.covers(r) != 0 && r.Trusted(m.env) {
		m.report(r, unaudited, seal.Boundless, 0)
	}
}
