package engine

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/clock"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// entered has what the router has given to its last passes, oldest first.
type entered []entry

type entry struct {
	pass     wire.Pass
	standing wire.Standing
	// held is set once the router's present seat has said so.
	held bool
}

func (all entered) find(p wire.Pass) *entry {
	if i := slices.IndexFunc(all, func(e entry) bool { return e.pass == p }); i >= 0 {
		return &all[i]
	}
	return nil
}

func (all entered) forgetHeld() {
	for i := range all {
		all[i].held = false
	}
}

// SetRecord implements protocol.Revising.
func (n *Node) SetRecord(now protocol.Instant, r mesh.Record) {
	n.advance(now)
	n.setRecord(r)
}

func (n *Node) setRecord(r mesh.Record) {
	n.record, n.net.Kin = r, n.layout(n.env.Current()).Kin(r)
}

func (n rooms) Home() *wire.Home { return &n.seat.Home }
func (n rooms) Worry()           { n.seat.Worry() }

func (n rooms) MaySettle(p wire.Pass) bool {
	return !ring.Stalled(n.env.Schedule, max(n.chain.Ring().Pass, n.heardOf), p)
}

// Refuge is none for a router that no epoch can yet miss, even as a joiner.
func (n rooms) Refuge() (overlay.Route, bool) {
	keeper, ok := n.seat.Refuge()
	return keeper, ok && n.env.Since(n.born) > n.env.Part(6)
}

func (n rooms) Draft(p wire.Pass) wire.Submit {
	e := &n.env
	standing, _ := n.log.Standing(e.Schedule, p)
	n.entered = append(slices.DeleteFunc(n.entered, func(old entry) bool { return old.pass < p-e.Passes(e.Part(2)) || old.pass == p }), entry{pass: p, standing: standing})
	n.remind(p)
	n.remindAsks(p)
	n.setRecord(n.record) // a revision may name another locality
	m := wire.Submit{Questions: n.questions.Questions(p), Asks: n.agenda.Hint(p), Kin: n.net.Kin}
	if epoch, answers := e.EpochOf(p); answers {
		m.Entry.Standing, m.Entry.Return = standing, n.log.Return(e.Schedule, p)
		if m.Entry.Report = n.report(epoch, standing); m.Entry.MayCount() {
			n.enterRecord(p, &m.Entry)
		}
	}
	if n.net.Open() && n.clock.Error(e.Now) < e.Blur()/4 && !n.clock.Disputed(e.Now) {
		m.Score = 1
	}
	// It asks to be dialled in its first passes, and then ever more seldom.
	age := uint64(e.Since(n.born) / e.Period)
	if m.Knock = !n.net.Open() && (age < 4 || bits.OnesCount64(age) == 1 || age%1024 == 0); m.Knock {
		n.net.NoteKnock(n.chain.Ring().Size)
	}
	return m
}

func (n rooms) Refresh(p wire.Pass, m *wire.Submit) {
	s := n.env.Schedule
	if ago := n.env.Since(n.net.FailedAt()); ago < s.Epoch && !n.net.Alone() && 2*int(cmp.Or(n.log.Size(), math.MaxUint16)) >= n.net.Known() { // or most calls were to the far side
		n.log.Failed(n.env.Mesh.Add(-ago))
	}
	standing, blurred := n.log.Standing(s, p)
	own := n.entered.find(p)
	m.Entry.Standing, m.Entry.Blurred = max(standing, own.standing), blurred
	if _, answers := s.EpochOf(p); answers {
		if m.Entry.Return = n.log.Return(s, p); m.Entry.MayCount() && m.Entry.Record == nil { // it was drafted as Out
			own.standing = m.Entry.Standing
			n.enterRecord(p, &m.Entry)
		}
	} else { // its side's last answer comes with the acknowledgement
		m.Entry.Return = wire.Return{Side: n.log.Return(s, p).Side, Standing: wire.Out}
	}
	m.Evidence, m.Home, m.Base = n.log.Evidence(p), homeTag(&n.seat.Home, p), n.chain.Base()
}

// homeTag is wire.Submit.Home. Two homes share one for no longer than a pass.
func homeTag(h *wire.Home, p wire.Pass) uint8 {
	return uint8(wire.Hash(uint64(h.Newest().Tag()), uint64(len(h.Newest().Path)), uint64(p)))
}

// beneath reports whether an Ack is from another seat than the router's, in a ring that its own should take in.
func (n *Node) beneath(p wire.Pass, m *wire.Ack) bool {
	if m.Home == nil || m.Outcome == nil || n.seat.Knows(m.Home) {
		return false
	}
	o, mine := n.chain.Decode(n.questions.Find, m.Outcome, p), n.chain.Ring()
	return o != nil && ring.Compare(n.env.Schedule, o.Ring, mine, n.env.Current()) < 0
}

func (n *Node) onAck(from overlay.Route, p wire.Pass, m *wire.Ack) {
	e := &n.env
	sentAt, known := n.client.SentAt(p, m.Try)
	if !known {
		if p < e.Current()-1 && from.ID != e.ID {
			n.net.NoteTrip(time.Duration(e.Mesh - e.Closes(p)))
		}
		return
	}
	if n.beneath(p, m) {
		return
	}
	first := n.client.Acknowledged(from, p, m)
	if first && from.ID != e.ID && !from.Carried() {
		n.clock.Observe(e.Now, from.Addr.AddrPort(), clock.Stamp(m.Stamp), sentAt, e.Part(wire.WaitedPart)*time.Duration(m.Waited))
	}
	if n.client.Former(p, m.Try) {
		return
	}
	if m.Status != wire.Doubted {
		n.seat.Acknowledged(from.Peer, m.Home)
	}
	if from.ID == e.ID && m.Status != wire.Held || !n.hearOutcome(m.Outcome, p, m.Status == wire.Held) {
		return
	}
	if own := n.entered.find(p); own != nil && m.Status == wire.Held {
		own.held = true
		n.log.Held(e.Schedule, p, e.Mesh)
	}
	if n.serve(p); m.Side != nil {
		n.serveSide(p-1, m.Side)
	}
	if first && from.ID != e.ID {
		n.net.Refresh(from, n.chain.Ring().Size)
	}
}
