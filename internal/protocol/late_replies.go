package protocol

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Routers that share a slow downlink miss the mesh's floods and find each other, as a side does. But replies still reach them, so they are none.
// One that gets late replies under another winner therefore asks for the sender's last answer, and neither seals nor serves the count of a smaller part.

// It asks once in askSlots.
const askSlots = 2

// A count stands for staleIDs. After a great fall, a slow site that never learns the new one must not silence the rest for good.
const staleIDs = 8

// lateReplies is a run of those that have brought a count. They lie under an epoch apart.
type lateReplies struct {
	from, until meshtime.Time
	// count is the largest of the last epoch, which came at countAt.
	count   uint32
	countAt meshtime.Time
	askedIn meshtime.Slot
}

// noteLateReply takes a reply that was over a slot on its way.
func (n *Node) noteLateReply(from wire.Address, m *wire.Welcome) {
	l, s, now, slot := &n.overlay.late, n.env.Schedule, n.env.Mesh(), n.presence.Slot()
	sent := meshtime.Time(m.Mesh * int64(time.Millisecond))
	if sent.Add(s.Part(1)*2) < now { // a recording
		return
	}
	if m.Memory.Count > 0 && m.Able && EpochID(m.Memory.Epoch) >= s.Ended(now)-staleIDs { // or the sender may be a slow router of this side, with an old count
		if l.until.Add(s.Part(1)) < now {
			l.from = now
		}
		if l.until = now; m.Memory.Count >= l.count || l.countAt.Add(s.Part(1)) < now {
			l.count, l.countAt = m.Memory.Count, now
		}
	}
	apart := m.Winner != 0 && m.Winner != n.presence.Settled(slot-1) || int(m.Memory.Count) > 2*n.size()
	if apart && slot >= l.askedIn+askSlots {
		l.askedIn = slot
		n.sampler.AskForMemory(from)
	}
}

// ReachedByMore reports whether replies came during an epoch from a side of over twice a count, or from any larger one if that is at most half of the mesh.
// One side's slow downlink is the other's slow uplink, so only their sizes can say which is the mesh at large.
func (n parts) ReachedByMore(e EpochID, count float64) bool {
	l, s := &n.overlay.late, n.env.Schedule
	more := float64(l.count) > 2*count || float64(l.count) > count+0.5 && 2*count < float64(max(n.memory.Usual, n.memory.Count))+0.5
	return more && l.until > s.End(e-2) && l.from < s.End(e)
}
