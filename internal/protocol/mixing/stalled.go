package mixing

import (
	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A machine that stalls spoils the histories of all its routers, and the hearing of its judges. A verdict of doubt
// cannot be withdrawn, so either would let that one machine withhold everybody's answer.

// hearHandIn takes a record, unless it would be doubted where one of the two routers has stalled.
// Nor does it take a stalled router's so late that it would cost an attempt, unless the mixer or many others have stalled too.
func (m *Mixer) hearHandIn(from wire.Peer, h *wire.HandIn) {
	m.noteStalled(h.StalledNear)
	unfit := m.unfitToJudge(h)
	spoils := h.Stalled && !h.Kept && !m.env.StalledSince(m.epoch) && !m.manyStalled() && m.elapsed() > handInHops*m.hop()
	switch {
	case h.Query || !unfit && !h.Stalled || h.Revision != uint32(m.revision.Digest):
	case m.verdict(&h.Record, &h.History) == presence.In && !spoils:
	case h.Stalled:
		h.History = presence.WithSleep(h.History) // it is in a blur, so it needs no other proof to be out
	case m.verdict(&h.Record, &h.History) == presence.Doubt:
		return // as if this one had failed: the rest of the family judge, or else the router gives its own doubt
	}
	m.onHandIn(from, h)
	if c := m.client(from.ID); c != nil && h.Stalled && h.Ward == 0 && c.out && c.index < 0 {
		m.stalls.turnedAway = true
	}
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
