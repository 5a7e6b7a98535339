package mixing

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A machine that stalls spoils the histories of all its routers, and the hearing of its judges. A verdict of doubt
// cannot be withdrawn, so either would let that one machine withhold everybody's answer.

// hearHandIn takes a record, unless it would be doubted where one of the two routers has stalled.
// Nor does it take a stalled router's so late that it would cost an attempt, unless the mixer has stalled too, as all may have.
func (m *Mixer) hearHandIn(from wire.Peer, h *wire.HandIn) {
	unfit := m.unfitToJudge(h)
	spoils := h.Stalled && !h.Kept && !m.env.StalledSince(m.epoch) && m.elapsed() > handInHops*m.hop()
	switch {
	case h.Query || !unfit && !h.Stalled || h.Revision != uint32(m.revision.Digest):
	case m.verdict(&h.Record, &h.History) == presence.In && !spoils:
	case h.Stalled:
		h.History = presence.WithSleep(h.History) // it is in a blur, so it needs no other proof to be out
	case m.verdict(&h.Record, &h.History) == presence.Doubt:
		return // as if this one had failed: the rest of the family judge, or else the router gives its own doubt
	}
	m.onHandIn(from, h)
}

// unfitToJudge reports whether the mixer's own machine may have spoiled its hearing, or it missed the end of the router's long cut,
// while four others can judge that router. Nor has one seen the early slots that has started since. All five may have, so the last judges all the same.
func (m *Mixer) unfitToJudge(h *wire.HandIn) bool {
	executors, last := m.executors, false
	if w := m.ward(h.Ward); w != nil {
		executors, last = w.executors, w.place == wire.MaxExecutors-1
	}
	spoiled := m.env.StalledSince(m.epoch) || m.presence.Queued() && m.presence.Hearing(m.epoch).Parted
	young := !m.presence.Ran(m.epoch) && !last
	return len(executors) == wire.MaxExecutors && (spoiled || young || presence.CameOver(&h.History, &m.measure))
}

// Leaving the stalled out keeps a few from withholding the answer of the rest. Where the mesh at large has stalled,
// whoever is missing has more likely waited for a core than failed.
// That takes over half of the mixers, or over manyStalled of them if that stands for over fewStalled routers. Those that stall longest do not mix.
const manyStalled, fewStalled = 0.2, 3.5

type stalls struct {
	// share tends to that of the mixers that have stalled in the epoch, and noted is set once this one has added itself.
	share float64
	noted bool
}

// noteStall passes over a router that has slept for so long that it must be out.
func (m *Mixer) noteStall() {
	if !m.stalls.noted && m.env.StalledIn(m.epoch) && m.presence.Ran(m.epoch) {
		m.stalls = stalls{share: min(m.stalls.share+1, 1), noted: true}
	}
}

// shortAmidStalls reports whether the mesh at large has stalled, and a count misses a router.
func (m *Mixer) shortAmidStalls(count, joining float64) bool {
	share, expected := m.stalls.share, m.expected()
	missing := expected - count - min(joining, float64(m.council.Memory.Joining))
	return missing > 0.5 && (share > 0.5 || share > manyStalled && share*expected > fewStalled)
}

// awaitsStalled holds the candidate back. Some routers may really be gone, so it does that only for overdueIDs from the last answer.
func (m *Mixer) awaitsStalled() bool {
	token := m.token(m.lead)
	return m.epoch-meshtime.EpochID(m.council.Memory.Epoch) <= overdueIDs && m.shortAmidStalls(m.balance.Weight()/token, m.balance.Joining()/token)
}

// reportStalled leaves no bound after those either, if one of the missing may be a router that has reserved this mixer, and so is not gone.
func (m *Mixer) reportStalled(r *rollCall) {
	missing := m.presence.Ran(m.epoch) && !m.hasEntry(m.env.ID) || slices.ContainsFunc(m.clients, func(c client) bool { return c.expected && c.index < 0 })
	if missing && m.shortAmidStalls(r.totals.Count(), r.totals.Joining()) {
		m.report(r, outsiders, seal.Boundless, 0)
	}
}
