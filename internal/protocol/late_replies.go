package protocol

import (
	"maps"
	"math"
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/sampling"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Routers that share a slow downlink miss the mesh's floods and find each other, as a side does. But replies still reach them, so they are none.
// One that gets late replies under another winner therefore asks for the sender's last answer, and neither seals nor serves the count of a smaller part.

// It asks once in askSlots.
const askSlots = 2

// A count stands for staleIDs. After a great fall, a slow site that never learns the new one must not silence the rest for good.
const staleIDs = 8

// LatestReply is for how many epochs after its probe a reply still shows that. A recording does so for as long.
const LatestReply = 32

// lateReplies is a run of those that have brought a count. They lie under an epoch apart.
type lateReplies struct {
	from, until meshtime.Time
	// count is the largest of the last epoch, which came at countAt.
	count   uint32
	countAt meshtime.Time
	askedIn meshtime.Slot
	// senders has the latest run of each router, with or without a count.
	senders map[wire.Address]lateRun
	// All probes from askingFrom to askingUntil ask for a count.
	askingFrom, askingUntil meshtime.Time
	// prompt are not late if they come again.
	prompt promptReplies
}

// A lateRun is of one router's replies, which lie under two epochs apart.
type lateRun struct{ from, until meshtime.Time }

// noteSender keeps no more than a router has contacts.
func (l *lateReplies) noteSender(from wire.Address, now meshtime.Time, epoch time.Duration) {
	maps.DeleteFunc(l.senders, func(_ wire.Address, r lateRun) bool { return r.until.Add(2*epoch) < now || r.until > now })
	run, known := l.senders[from]
	switch {
	case l.senders == nil:
		l.senders = map[wire.Address]lateRun{from: {now, now}}
	case known:
		l.senders[from] = lateRun{run.from, now}
	case len(l.senders) < sampling.MostContacts:
		l.senders[from] = lateRun{now, now}
	}
}

// slowRouters counts those that kept replying late into an epoch. One that wakes from a pause sends all of its replies at once.
func (l *lateReplies) slowRouters(s meshtime.Schedule, e EpochID) (routers float64) {
	for _, r := range l.senders {
		if r.until > r.from.Add(s.SlotLength()) && r.until > s.End(e-2) && r.from < s.End(e) {
			routers++
		}
	}
	return routers
}

// ReceiveLate handles an authentic payload whose envelope is too old to bind it. Only a reply to a probe of this process's counts, and only as late.
func (n *Node) ReceiveLate(now Instant, from netip.AddrPort, payload []byte) {
	n.advance(now)
	if m, ok := wire.Decode(payload).(*wire.Welcome); ok {
		if trip, _ := n.sampler.RoundTrip(m); trip > n.env.Schedule.Part(1) && n.compatible(m.Questions) {
			n.noteLateReply(wire.AddressOf(from), m, trip)
		}
	}
	n.step()
}

// greetingFor is the reply to a probe that its envelope cannot bind. Behind a slow uplink all probes are such, so it has the count if that is wanted.
func (n *Node) greetingFor(m *wire.Probe) wire.Welcome {
	w := n.sampler.Greeting()
	switch {
	case !m.Late:
	case EpochID(n.memory.Epoch) >= n.env.Schedule.Ended(n.env.Mesh())-staleIDs:
		w.Count = uint16(min(n.memory.Count, math.MaxUint16))
	default:
		w.Count = n.linkedSide()
	}
	return w
}

// linkedSide stands in for a stale count. It is the router and its working links, which no fall can outdate, or 0 for the two that are presumed anyway.
func (n *Node) linkedSide() uint16 {
	side := uint16(1)
	for range n.presence.Alive {
		side++
	}
	if side <= 2 {
		return 0
	}
	return side
}

// note takes a count that a reply has brought.
func (l *lateReplies) note(count uint32, now meshtime.Time, epoch time.Duration) {
	if l.until.Add(epoch) < now {
		l.from = now
	}
	if l.until = now; count >= l.count || l.countAt.Add(epoch) < now {
		l.count, l.countAt = count, now
	}
}

// presumedCount stands for that of a sender whose replies take over an epoch. It is the usual one until the router
// has asked in vain, or had the time to ask since its count fell, and then the least of any side that has both.
func (n *Node) presumedCount(trip time.Duration) uint32 {
	s, m := n.env.Schedule, &n.memory
	l, now := &n.overlay.late, n.env.Mesh()
	asked := now < l.askingUntil && l.askingFrom.Add(trip+s.SlotLength()) < now
	if !asked && (m.Usual == 0 || now < s.End(EpochID(m.Since-m.Ahead)+2).Add(2*trip)) {
		return max(m.Usual, m.Count)
	}
	return 2
}

// keepAsking has all probes ask for a count once the router has missed two ids with no fall on record.
// Only an answer records one, so a presumed count would otherwise stand for good.
func (n *Node) keepAsking() {
	l, s, now, m := &n.overlay.late, n.env.Schedule, n.env.Mesh(), &n.memory
	if now >= l.askingUntil {
		if m.Count == 0 || m.Usual != 0 || EpochID(m.Epoch) >= s.Ended(now)-2 {
			return
		}
		l.askingFrom = now
	}
	d := staleIDs * s.Part(1)
	l.askingUntil = now.Add(d)
	n.sampler.WantMemories(d)
}

// wentOnWithout reports whether a sender's last answer shows a side that goes on without this one: it is for one of the
// three ids up to the last that had ended, and later than this side's last whole one.
func (n *Node) wentOnWithout(theirs, ended EpochID) bool {
	whole := n.memory.Epoch
	if n.memory.Usual != 0 {
		whole = n.memory.Since - n.memory.Ahead - 1
	}
	return theirs >= ended-2 && theirs > EpochID(whole)
}

// noteLateReply takes a reply that was over a slot on its way.
func (n *Node) noteLateReply(from wire.Address, m *wire.Welcome, trip time.Duration) {
	l, s, now, slot := &n.overlay.late, n.env.Schedule, n.env.Mesh(), n.presence.Slot()
	sent, epoch := meshtime.Time(m.Mesh*int64(time.Millisecond)), s.Part(1)
	justWoken := n.env.StalledWithin(s.SlotLength()) // so the reply may have waited in the socket
	if trip > LatestReply*epoch || justWoken && sent.Add(2*epoch) < now {
		return
	}
	// A router that is alone may be on a very poor line, and heeds whatever reaches it.
	if n.presence.Shared(slot-1) != 0 && l.prompt.has(from, m) {
		return
	}
	if !justWoken {
		l.noteSender(from, now, epoch)
	}
	switch {
	case !m.Able && trip <= epoch && !n.wentOnWithout(EpochID(m.Memory.Epoch), s.Ended(sent)): // it may be a slow router of this side, with an old count
	case m.Memory.Count > 0 && EpochID(m.Memory.Epoch) >= s.Ended(min(now, sent.Add(epoch)))-staleIDs:
		l.note(m.Memory.Count, now, epoch)
	case m.Count > 0:
		l.note(uint32(m.Count), now, epoch)
	case m.Memory.Count == 0 && trip > epoch && !justWoken:
		n.keepAsking()
		l.note(n.presumedCount(trip), now, epoch)
	}
	apart := m.Winner != 0 && m.Winner != n.presence.Settled(slot-1) || int(m.Memory.Count) > 2*n.size()
	switch {
	case apart && trip > epoch: // it may be a recording, which must draw no packet
		n.sampler.WantMemories(epoch)
	case apart && slot >= l.askedIn+askSlots:
		l.askedIn = slot
		n.sampler.AskForMemory(from)
	}
}

// ReachedByMore reports whether replies came during an epoch from a side of over twice a count, or from any larger one if that is at most half of the mesh.
// One side's slow downlink is the other's slow uplink, so only their sizes can say which is the mesh at large.
// Slow routers may have no count of their own, so it is enough that they outnumber such a side.
func (n parts) ReachedByMore(e EpochID, count float64) bool {
	l, s := &n.overlay.late, n.env.Schedule
	minority := 2*count < float64(max(n.memory.Usual, n.memory.Count))+0.5
	more := float64(l.count) > 2*count || float64(l.count) > count+0.5 && minority
	return more && l.until > s.End(e-2) && l.from < s.End(e) || minority && l.slowRouters(s, e) > count+0.5
}
