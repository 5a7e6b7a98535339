package engine

import (
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/clock"
	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

// ReceiveUnbound implements protocol.Running.
func (n *Node) ReceiveUnbound(now protocol.Instant, from netip.AddrPort, sender protocol.NodeID, payload []byte) {
	n.advance(now)
	if len(payload) > 0 && clock.Owns(payload[0]) {
		n.receiveTime(from, sender, payload, false)
	}
	n.step()
}

// ReceiveLate implements protocol.Running.
func (n *Node) ReceiveLate(now protocol.Instant, _ netip.AddrPort, _ []byte) {
	n.advance(now)
	n.net.NoteTrip(n.env.Epoch / 2)
}

func (n *Node) receiveTime(from netip.AddrPort, sender protocol.NodeID, payload []byte, bound bool) {
	event, peer := n.clock.Receive(n.env.Now, from, sender, payload, bound), wire.Peer{Addr: shared.AddressOf(from), ID: sender}
	n.advance(n.env.Now)
	n.seat.NoteLate(sender, event.Trip, event.Routers)
	switch event.Outcome {
	case clock.Self:
		n.hearSelf(peer.Addr)
	case clock.Outsider, clock.Dissenter, clock.Member:
		n.net.Hear(peer)
		n.net.NoteTrip(event.Trip)
		if event.Seen.IsValid() || n.seat.Searching() { // the clock's own probes are no search for a seat
			n.seat.Probed(peer, event.Outcome == clock.Member)
		}
	default:
	}
}

// date tells a result how long its time has run. Values that wait for the date have expired once that is their max_age.
func (n *Node) date(r *protocol.Result) {
	if u := &r.Totals.Undated; u.Fields != 0 {
		u.For = max(n.env.End(r.Epoch).Sub(n.clock.Run().Began()), 1)
	}
}

// MeshTime implements protocol.Timekeeping.
func (n *Node) MeshTime(now protocol.Instant) time.Time { return n.clock.Time(now) }

// Moment implements protocol.Timekeeping.
func (n *Node) Moment(now protocol.Instant) mesh.Moment { return n.clock.Moment(now, n.born) }

// ClockLead implements protocol.Timekeeping.
func (n *Node) ClockLead() time.Duration { return n.clock.Lead(n.env.Now) }

// ConfirmTime implements protocol.Timekeeping.
func (n *Node) ConfirmTime() { n.clock.Confirm() }

func (n rooms) Synced() bool          { return n.clock.Synced() }
func (n rooms) Probe(to wire.Address) { n.clock.Probe(n.env.Now, to.AddrPort()) }

func (n rooms) Routers() uint32 {
	if r := n.chain.Ring(); ring.Working(n.env.Schedule, r, n.env.Current()) && n.env.Since(n.answers.stalledAt) > n.env.Period {
		return r.Size
	}
	return 0
}

func (n rooms) Founding() {
	n.clock.Found(n.env.Now)
	n.advance(n.env.Now)
}

func (n rooms) Wall() (time.Time, bool) { return n.host.Wall() }

func (n rooms) Tracef(format string, args ...any) { n.env.Tracef(format, args...) }

func (n rooms) Send(to netip.AddrPort, receiver wire.ID, payload []byte) {
	n.net.Transmit(wire.Peer{Addr: shared.AddressOf(to), ID: receiver}, payload)
}

// Peers are half a keeper's callers, whom a NAT lets it reach, and half contacts.
// A poll that may end in a leap has the seat's keepers, so that they hear of it before they count without the router.
func (n rooms) Peers(most int) (peers []netip.AddrPort) {
	add := func(addr wire.Address) {
		if a := addr.AddrPort(); addr.Valid() && len(peers) < most && !slices.Contains(peers, a) {
			peers = append(peers, a)
		}
	}
	addKeepers := func() {
		for _, k := range n.seat.Home.Current.Keepers {
			if k.ID != n.env.ID {
				add(k.Addr)
			}
		}
	}
	if most >= clock.WidePoll {
		addKeepers()
	}
	for _, s := range n.keeping.shifts {
		for _, c := range env.Sample(&n.env, s.desk.Callers(), max(most/2-len(peers), 0)) {
			add(c.Addr)
		}
	}
	for _, c := range n.net.Sample(most) {
		add(c.Addr)
	}
	addKeepers()
	return peers
}
