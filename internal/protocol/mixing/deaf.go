package mixing

import "time"

// A router that hears nobody for E/30 of its hand-in takes its own line for the cause. If many mixers hear nobody either, it was the mesh's.

// deafRounds without a word from another mixer are no chance.
const deafRounds = 6

// hearing is when the last word from another mixer came.
type hearing struct {
	heardAt    time.Duration
	heardRound int
}

func (m *Mixer) noteHearing() {
	s, now := m.env.Schedule, m.elapsed()
	deaf := now-m.heardAt > s.Part(30) && m.rounds-m.heardRound >= deafRounds
	// Of two mixers, one's blackout would pass for the mesh's.
	if deaf && m.attempt == 1 && m.heardAt < s.Part(15) && len(m.executors) > 1 {
		m.strain = 1
	}
	m.hearing = hearing{now, m.rounds}
}

// KeepsDoubts reports whether a doubt that the mixer gets now is likely to reach a seal, and of which basis.
func (m *Mixer) KeepsDoubts() (basis uint32, keeps bool) {
	return m.basis, m.basis != 0 && !m.over && m.admitted >= int(m.attempt)-1 && (m.roll == nil || !m.roll.isOut())
}

// Lone reports whether the mixer has met no other, and has no record but its own.
func (m *Mixer) Lone() bool {
	return m.begun && m.result == nil && len(m.executors)+m.Turn.Exchanges == 0 && len(m.own.records) <= 1
}

// Forsaken reports whether the replies of most executors to the first copy are overdue.
func (m *Mixer) Forsaken() bool {
	return m.begun && m.admitted < 0 && m.elapsed() > handInHops*m.hop()
}
