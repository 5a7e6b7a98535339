package mixing

import (
	"bytes"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Leaving the stalled out keeps a few from withholding the answer of the rest. Where many have stalled, whoever is missing has more
// likely waited for a core than failed. Those that stall longest do not mix, so the mixers collect the tags of all that they hear of.

// Over half of the routers, or over fewStalled and one in manyShare, are many. With one in massShare the stalls are widespread.
const fewStalled, manyShare, massShare = 3, 100, 5

// A doubt that comes within graceHops of a candidate is still in its seal.
const graceHops = 10

type stalls struct {
	// tags are the lowest, in order.
	tags []uint32
	// absent are the doubts of stalled routers that may not be counted. They stand only once many have stalled.
	absent []wire.Doubt
	heeded int
	// turnedAway is set once the mixer has found a stalled router of its own out.
	turnedAway bool
}

// sampleFor is how many routers tell whether one in so many has stalled. A full list of their tags is then enough.
func (m *Mixer) sampleFor(share float64) float64 {
	return min(m.expected(), share*(wire.MostStalled-1))
}

func (m *Mixer) sampled(tag uint32, share float64) bool {
	return float64(tag)*m.expected() <= m.sampleFor(share)*math.MaxUint32
}

func (m *Mixer) noteStalled(tags []uint32) {
	s := &m.stalls
	for _, tag := range tags {
		if i, known := slices.BinarySearch(s.tags, tag); !known && m.sampled(tag, manyShare) {
			s.tags = slices.Insert(s.tags, i, tag)
			s.tags = s.tags[:min(len(s.tags), wire.MostStalled)]
		}
	}
}

func (m *Mixer) stalledOver(share float64) bool {
	stalled, routers := 0.0, m.sampleFor(share)
	for _, tag := range m.stalls.tags {
		if m.sampled(tag, share) {
			stalled++
		}
	}
	return routers > 0 && stalled > min(routers/2, max(fewStalled, routers/share))
}

func (m *Mixer) manyStalled() bool { return m.stalledOver(manyShare) }

// noteAbsent takes the doubt of a stalled router. It has gone to other mixers too, so the executors need it only once it stands.
func (m *Mixer) noteAbsent(d *wire.Doubt) {
	s := &m.stalls
	if len(s.absent) <= maxDoubts && !slices.ContainsFunc(s.absent, func(k wire.Doubt) bool { return k.Record.Name == d.Record.Name }) {
		d.Record.Entry = bytes.Clone(d.Record.Entry)
		s.absent = append(s.absent, wire.Doubt{Revision: d.Revision, Judged: true, Record: d.Record, Family: d.Family})
		m.doubtAbsent()
	}
}

func (m *Mixer) doubtAbsent() {
	for s := &m.stalls; s.heeded < len(s.absent) && m.manyStalled(); s.heeded++ {
		m.onDoubt(&s.absent[s.heeded])
	}
}

// missing is how many routers fewer a count has than the last answer.
func (m *Mixer) missing(count, joining float64) float64 {
	return m.expected() - count - min(joining, float64(m.council.Memory.Joining))
}

// awaitsStalled holds a candidate back amid many stalls, until whoever slept through the hand-in has woken or is out by a long pause.
// Only a count that is both the last and the largest shows that nobody has, since a router that comes back hides one that is missing.
// Amid widespread stalls a short one is held back for all of the first pass after an answer.
func (m *Mixer) awaitsStalled() bool {
	s, token, last := m.env.Schedule, m.token(m.lead), m.council.Memory
	missing := m.missing(m.balance.Weight()/token, m.balance.Joining()/token)
	if missing > 0.5 && m.epoch-meshtime.EpochID(last.Epoch) <= 1 && m.stalledOver(massShare) {
		return true
	}
	full := math.Abs(missing) <= 0.5 && last.Count+last.Joining >= last.Most.Routers
	return m.manyStalled() && !full && m.env.Mesh() < max(s.Closing(m.epoch), m.start().Add(s.Part(4)-graceHops*m.hop()))
}

// reportStalled leaves no bound if a router that took part in this pass may be missing amid widespread stalls, which hold up doubts too.
// Unless this mixer has turned it away, the count must be short, since the record may have gone another way.
func (m *Mixer) reportStalled(r *rollCall, silentWard bool) {
	short := m.missing(r.totals.Count(), r.totals.Joining()) > 0.5
	if m.stalledOver(massShare) && (m.stalls.turnedAway || short && (silentWard || m.lacksPromised())) {
		m.report(r, outsiders, seal.Boundless, 0)
	}
}

// lacksPromised reports whether the mixer lacks its own record, or that of a router which has reserved it.
func (m *Mixer) lacksPromised() bool {
	return m.presence.Ran(m.epoch) && !m.hasEntry(m.env.ID) || slices.ContainsFunc(m.clients, func(c client) bool { return c.expected && !m.holds(c.ID) })
}
