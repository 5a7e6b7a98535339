package mixing

import (
	"slices"

	"tidepool.example/tidepool/internal/tally"
)

const (
	// A round about halves the differences, so fineRounds take a mean from 2^-13 of its deviation to the least that rounding allows.
	fineRounds = 40
	// No time is spent on them after the fineTime-th part of an epoch.
	fineTime = 5
)

// fineness follows a mixing that has a mean near 0, which only a fine candidate serves.
type fineness struct {
	// rough stays set for the attempt, and lately is whether the last estimate was. One that is still moving
	// may pass so near to 0 that no fine candidate would serve it.
	rough, lately bool
	// close counts the partners that agree with the fine candidate, as calm does.
	close int
}

// compareFinely goes on from compare, with the partner's half in scratch.
func (m *Mixer) compareFinely(own *tally.Candidate, token, theirs float64) {
	before := m.close
	if m.lately != own.Rough() {
		m.lately, before = own.Rough(), 0
	}
	if m.rough, m.close = m.rough || m.lately, max(before-2, 0); !m.rough {
		return
	}
	if fine, err := m.layout.ParseCandidate(m.balance.FineCandidate(token)); err == nil {
		if gap := fine.Residual(m.scratch.Vector, theirs); slices.Max(gap[:]) <= calmGap*theirs {
			m.close = before + 1
		}
	}
}

// mayRefine reports whether a further attempt could make up for a fine candidate that misses its bound, and so costs the details.
func (m *Mixer) mayRefine() bool {
	return m.attempt < usualAttempts && m.hasTimeForMore()
}

// hasTimeForMore reports whether a further attempt would still fit after this one.
func (m *Mixer) hasTimeForMore() bool {
	return m.env.Mesh().Add((sealHops+attemptHops)*m.hop()) < m.env.Schedule.End(m.epoch+1)
}

// refining reports whether the mixing goes on for a mean near 0.
func (m *Mixer) refining(lateness int, depth uint8) bool {
	return m.rough && m.close < calmExchanges+2*lateness && m.mayRefine() &&
		m.rounds < m.patience(depth)+fineRounds+lateness && m.elapsed() < m.env.Schedule.Part(fineTime)
}

// estimate is the candidate to issue. It is fine only if the partners have borne that out.
func (m *Mixer) estimate(token float64, alone bool) []byte {
	rough := m.balance.Candidate(token)
	if c, err := m.layout.ParseCandidate(rough); err == nil && c.Rough() && (alone || m.close >= calmExchanges && m.mayRefine()) {
		return m.balance.FineCandidate(token)
	}
	return rough
}
