package mixing

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Leaving the stalled out keeps a few from withholding the answer of the rest. Where many have stalled, whoever is missing has more
// likely waited for a core than failed. Those that stall longest do not mix, so the mixers collect the tags of all that they hear of.

// Many are over half of the routers, or over fewStalled and one in stalledShare.
const fewStalled, stalledShare = 3, 100

// Of a larger mesh, only the tags of a sample of about stallSample routers are collected. A full list is then many.
const stallSample = stalledShare * (wire.MostStalled - 1)

type stalls struct {
	tags []uint32
	// turnedAway is set once the mixer has found a stalled router of its own out.
	turnedAway bool
}

func (m *Mixer) noteStalled(tags []uint32) {
	for _, tag := range tags {
		sampled := float64(tag)*m.expected() <= stallSample*math.MaxUint32
		if s := &m.stalls; sampled && len(s.tags) < wire.MostStalled && !slices.Contains(s.tags, tag) {
			s.tags = append(s.tags, tag)
		}
	}
}

func (m *Mixer) manyStalled() bool {
	stalled, routers := float64(len(m.stalls.tags)), min(m.expected(), stallSample)
	return routers > 0 && stalled > min(routers/2, max(fewStalled, routers/stalledShare))
}

// shortAmidStalls reports whether many have stalled, and a count misses a router.
func (m *Mixer) shortAmidStalls(count, joining float64) bool {
	return m.manyStalled() && m.expected()-count-min(joining, float64(m.council.Memory.Joining)) > 0.5
}

// awaitsStalled holds such a candidate back, for all of the first pass after an answer. The missing may really be gone,
// so a later pass waits only while their records can come, and then goes by whether any has shown a sign of life.
func (m *Mixer) awaitsStalled() bool {
	token, first := m.token(m.lead), m.epoch-meshtime.EpochID(m.council.Memory.Epoch) <= 1
	return (first || m.env.Mesh() < m.env.Schedule.Closing(m.epoch)) && m.shortAmidStalls(m.balance.Weight()/token, m.balance.Joining()/token)
}

// reportStalled leaves no bound if many have stalled, and a router that took part in this pass may be missing.
// Unless this mixer has turned it away, the count must be short too, since the record may have gone another way.
func (m *Mixer) reportStalled(r *rollCall, silentWard bool) {
	if m.stalls.turnedAway && m.manyStalled() || m.shortAmidStalls(r.totals.Count(), r.totals.Joining()) && (silentWard || m.lacksPromised()) {
		m.report(r, outsiders, seal.Boundless, 0)
	}
}

// lacksPromised reports whether the mixer lacks its own record, or that of a router which has reserved it.
func (m *Mixer) lacksPromised() bool {
	return m.presence.Ran(m.epoch) && !m.hasEntry(m.env.ID) || slices.ContainsFunc(m.clients, func(c client) bool { return c.expected && !m.holds(c.ID) })
}
