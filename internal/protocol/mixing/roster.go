package mixing

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// The audit follows wills, so a group of mixers that are each other's executors is watched by nobody else. If the few through whom
// it has mixed then fail, the rest would seal without its terms, and no canvass would show that: all share one token.
// So the mixers of such a group enrol. A small one knows itself by meeting the same partners again, and a large one by how little of the token
// has got through to it. The exchanges collect a roster of those, the sketches one of all whom they cover, and a bound needs both to agree.
// Where mixers are many hardly any enrols, so one word has room for a mesh of any size.

const (
	// A group shares about groupMarks, so that even one of five is not hidden by the marks of another.
	groupMarks = 20
	// An exchange leaves a mixer half of its partner's token, and one crash takes at most half of it all. Neither raises an estimate over starvedBy times.
	starvedBy = 2
)

// roster is the enrolled mixers that this one knows of.
type roster struct {
	// met has those whose halves have reached it, and told those that it has heard of over links or in the seal.
	met, told wire.Roster
	// marks is how many are its own, or 0 until it enrols.
	marks uint8
	// starved counts the exchanges in a row that have left its estimate far above the last count.
	starved int
	// gapped is set once a peer has turned out to keep none, as an earlier release does. It passes none on either.
	gapped bool
}

// rosterCall is a roll call's part of it.
type rosterCall struct {
	// owed has the enrolled mixers whose halves are in the balance, and covered those for whom the sketch has a report.
	owed, covered wire.Roster
	// collectAt is when all peers are next asked for theirs.
	collectAt time.Duration
}

// noteRoster takes that of a booked exchange, once that has been counted.
func (m *Mixer) noteRoster(theirs wire.Roster) {
	r, t := &m.roster, m.Turn
	r.met, r.gapped = r.met|theirs, r.gapped || theirs == 0
	if r.starved++; m.expected() < 1 || m.balance.Weight() <= starvedBy*m.expected()*m.token(m.lead) {
		r.starved = 0
	}
	if t.Partners < costlyPartners && t.Exchanges >= max(2*t.Partners, wire.MaxExecutors) {
		m.enrol(uint8(min(max(groupMarks/(t.Partners+1), 1), wire.MaxMarks)))
	}
}

func (m *Mixer) enrol(marks uint8) {
	if r := &m.roster; r.marks == 0 {
		r.marks, r.met = marks, r.met|wire.RosterOf(m.ranks[0], marks)
	}
}

// enrolIfStarved is called once the mixing has converged somewhere. It reports whether the token has still not spread to this mixer and its partners.
// One that has stopped mixing may only have missed it.
func (m *Mixer) enrolIfStarved() bool {
	starved := m.roster.starved >= nearExchanges && m.env.Now-m.acceptedAt <= 2*m.hop()
	if starved {
		m.enrol(1)
	}
	return starved
}

// mixed is the roster to send with a half or a canvass.
func (m *Mixer) mixed() wire.Roster { return m.roster.met | m.roster.told | wire.EmptyRoster }

// noteCanvassed adds those who share the token, though the mixer that gave it to them failed before it brought their roster back.
func (m *Mixer) noteCanvassed(c *wire.Canvass) {
	if c.Circle != wire.CircleOf(m.lead) {
		return
	}
	if m.roster.told |= c.Mixed; m.circle == 0 && m.enrolIfStarved() {
		m.converged(m.lead, m.balance.Weight()/m.token(m.lead))
	}
}

// cover is called once the mixer has reported for itself and its wards. A ward that has not pledged may have enrolled, but then
// so have its executors, who are of its group and have mixed for longer. If others allowed for that too, many failures would hide any group.
func (m *Mixer) cover(r *rollCall) {
	r.covered |= wire.RosterOf(m.ranks[0], m.roster.marks)
	for _, w := range m.wards {
		if s := &w.inSeal; s.bond != nil {
			r.covered |= wire.RosterOf(m.rankOf(w.ID), s.bond.Marks)
		} else if !s.byWard && m.roster.marks > 0 {
			r.covered |= wire.RosterOf(m.rankOf(w.ID), wire.MaxMarks)
		}
	}
}

// uncovered has the enrolled mixers that the sketch lacks.
func (m *Mixer) uncovered(r *rollCall) wire.Roster {
	return (r.owed | m.roster.told) &^ (r.covered | wire.EmptyRoster)
}

// addRosters completes a swap. Few may have heard of a group, so from the audit on those tell the others.
func (m *Mixer) addRosters(r *rollCall, swap *wire.Seal) {
	if swap.Covers = r.covered | wire.EmptyRoster; r.hasReported() {
		swap.Lacks = m.uncovered(r)
	}
}

// noteCovered takes the rosters of a sketch that has been merged.
func (m *Mixer) noteCovered(r *rollCall, swap *wire.Seal) {
	r.covered |= swap.Covers
	m.roster.told, m.roster.gapped = m.roster.told|swap.Lacks, m.roster.gapped || swap.Covers == 0
}

// reportUncovered leaves no bound in a sketch that is about to be trusted, though it lacks a mixer.
// A peer that keeps no roster must have that term before it trusts its own, so then the mixer asks all as the audit ends, and decides at once.
func (m *Mixer) reportUncovered(r *rollCall) {
	if !r.hasReported() || m.uncovered(r) == 0 {
		return
	}
	switch e, round := m.env, r.Hop*3/4; {
	case r.phase == gossiping && r.Trusted(e), m.roster.gapped && e.Reached(r.Final.Add(round)):
		if r.Finite() {
			m.report(r, unaudited, seal.Boundless, 0)
		}
	case m.roster.gapped && e.Reached(r.Final.Add(-2*round)) && e.Every(&r.collectAt, round):
		m.sendSketch(r, wire.Seal{Ask: true, Turn: unasked}, m.sample(maxView, wire.Address{})...)
	}
}
