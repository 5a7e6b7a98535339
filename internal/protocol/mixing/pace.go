package mixing

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
)

const (
	// pacesKept are enough for a median that no few mixers can move, and tripsKept for the slowest fifth to show.
	pacesKept, tripsKept = 9, 15
	// A hop of over the slowHop-th part of an epoch is slow. With one of over the longestHop-th, no pass would end in time.
	slowHop, longestHop = 150, 64
	// mostOffers may be under way at once.
	mostOffers = 4
)

// pacing finds the hop with which most mixers can keep up.
type pacing struct {
	// trips holds how long the mixer's latest offers took to be answered.
	trips []time.Duration
	// paces holds what the latest partners have made of theirs, and typical the median of that.
	paces   []time.Duration
	typical time.Duration
	// leastPace is the hop of a roll call that the mixer could not keep up with.
	leastPace time.Duration
}

func (p *pacing) noteTrip(d time.Duration) {
	p.trips = append(p.trips[max(len(p.trips)+1-tripsKept, 0):], d)
}

func (m *Mixer) notePace(theirs time.Duration) {
	m.paces = append(m.paces[max(len(m.paces)+2-pacesKept, 0):], theirs)
	m.typical = m.pace()
}

// pace is the round trip that is typical among the mixers, which no single one can move.
func (m *Mixer) pace() time.Duration { return env.Median(append(m.paces, m.ownPace())) }

// ownPace allows for all but a fifth of the partners. Heirs can stand in for a few that are too slow, but not for more.
func (m *Mixer) ownPace() time.Duration {
	pace := max(m.env.Pace(), m.leastPace)
	if len(m.trips) < 5 {
		return pace
	}
	trips := slices.Clone(m.trips)
	slices.Sort(trips)
	return max(pace, trips[len(trips)*4/5-1]*4/5)
}

func (m *Mixer) hop() time.Duration { return m.hopFor(cmp.Or(m.typical, m.env.Pace())) }

func (m *Mixer) hopFor(pace time.Duration) time.Duration {
	return min(max(pace*3/2, m.env.HopFor(0)), m.env.Schedule.Part(longestHop))
}

// pressed reports whether time is short: in a further attempt, or on lines so slow that the pass hardly has room for one.
// Otherwise haste would only get the candidate out before the last records are in.
func (m *Mixer) pressed() bool { return m.attempt > 1 || m.hop() > m.env.Schedule.Part(slowHop) }

// tempo is how many offers may be under way, and how long after one the next is due if no reply has come.
func (m *Mixer) tempo() (offers int, gap time.Duration) {
	e := m.env
	if m.pressed() && !e.Rationed() && e.Now-m.acceptedAt <= 2*m.hop() {
		offers = min(max(int(m.hop()/e.HopFor(0)), 2), mostOffers)
		return offers, max(m.hop()/time.Duration(offers+1), e.HopFor(0)/2)
	}
	return 1, m.offerTime()
}
