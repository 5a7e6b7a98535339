package sampling

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A last path that is used just after the others have failed shows nothing, since both groups still have one winner. No search tries it again.
// So a router that finds itself hemmed in asks those once more whom it has heard lately.

// Up to mostHeard peers of the last half epoch are asked, each up to heardAsks times.
const mostHeard, heardAsks = 48, 3

// Heard lists the peers from which packets have come, the latest last. Its zero value is ready.
type Heard struct {
	peers []heardPeer
	dueAt time.Duration
	// hemmed is as of the last slot, and asking is set while some peer has asks left.
	hemmed, asking bool
}

type heardPeer struct {
	addr wire.Address
	asks uint8
	at   time.Duration
}

// Note takes any message.
func (h *Heard) Note(s *Sampler, from wire.Address, m wire.Message) {
	peer := heardPeer{addr: from, at: s.env.Now}
	if i := slices.IndexFunc(h.peers, func(p heardPeer) bool { return p.addr == from }); i >= 0 {
		if _, answered := m.(*wire.Welcome); !answered {
			peer.asks = h.peers[i].asks
		}
		h.peers = slices.Delete(h.peers, i, i+1)
	} else if len(h.peers) == mostHeard {
		h.peers = slices.Delete(h.peers, 0, 1)
	}
	h.peers = append(h.peers, peer)
}

// BeginSlot has the peers asked if the router has just become hemmed in, or has changed its winner since.
func (h *Heard) BeginSlot(s *Sampler, hemmed, newWinner bool) {
	if e := s.env; hemmed && (newWinner || !h.hemmed) {
		h.peers = slices.DeleteFunc(h.peers, func(p heardPeer) bool { return p.at < e.Now-e.Schedule.Part(2) })
		for i := range h.peers {
			h.peers[i].asks = heardAsks
		}
		h.asking, h.dueAt = true, e.Now+e.Within(e.Schedule.SlotLength()/2)
	}
	h.hemmed = hemmed
}

// Step sends the probes that are due.
func (h *Heard) Step(s *Sampler) {
	if e := s.env; !h.asking || e.Congested() || e.Rationed() || !e.Every(&h.dueAt, e.Patience()) {
		return
	}
	sent := 0
	for i := range h.peers {
		if p := &h.peers[i]; p.asks > 0 && sent < smallBatch {
			p.asks--
			sent++
			s.sendAside(p.addr, -1, wire.Probe{})
		}
	}
	h.asking = sent > 0
}
