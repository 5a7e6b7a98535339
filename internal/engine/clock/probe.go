package clock

import (
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/protocol/codec"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// purpose is why a probe is sent.
type purpose uint8

const (
	// routine wants the peer's clocks.
	routine purpose = iota
	// search also wants the address at which the peer sees the sender.
	search
	// canvass also wants the standing of the peer's time.
	canvass
	// dissent is a canvass by a router whose time stands better. The peer is to hold a poll, with the sender as a voter.
	dissent
	// help is a canvass by a router on the peer's time that is about to leave it. The peer is to hold a full poll.
	help
)

// probe and reply go by the kinds that an envelope lets through whatever the clocks say.
type probe struct {
	// Nonce is when it was sent, in ticks, under a mask.
	Nonce   uint32
	Purpose purpose `wire:"bits=3"`
}

type reply struct {
	Nonce uint32
	// Mesh is mesh time in microseconds, and Unsure how many ticks that may be off beyond what the round trip shows.
	Mesh   int64  `wire:"bits=55"`
	Unsure uint64 `wire:"opt,varint"`
	// WallAhead is how far the wall clock is ahead of Mesh, in milliseconds.
	WallAhead       int64 `wire:"opt,varint"`
	Synced, HasWall bool
	// Outvoted is set if the sender's peers have found that clock wrong.
	Outvoted bool
	// Backed is set if three clocks have shown the sender's time.
	Backed bool
	// Routers is as in Host.
	Routers uint32 `wire:"varint"`
	// Full is unset in a greeting, which ends here: it answers a probe that may be a recording.
	Full      bool            `wire:"gate"`
	Run       wire.Run        `wire:"opt"`
	Stopwatch *wire.Stopwatch `wire:"opt"`
	Standing  standing        `wire:"opt"`
	Seen      wire.Address    `wire:"opt"`
}

// Outcome is what a payload turned out to be.
type Outcome uint8

// The outcomes.
const (
	// Malformed is no probe or reply, or one that answers no probe of the last epoch.
	Malformed Outcome = iota
	// Probed is a peer's probe, which has been answered.
	Probed
	// Self is the router's own probe: the address is one of its own.
	Self
	// Outsider is the reply of a router that is not synced.
	Outsider
	// Dissenter is the reply of a member on another time. One of the two will leap.
	Dissenter
	// Member is the reply of a member on the router's own time, which bound packets will reach.
	Member
)

// Event is what Receive has to tell.
type Event struct {
	Outcome Outcome
	// Trip is the round trip of a reply. It may be two, as a probe can draw a greeting and then a full reply.
	Trip time.Duration
	// Routers is as in Host. A reply that is too late to show any time still has that, and its Trip.
	Routers uint32
	// Seen is the address at which the peer sees this router. It is valid only in the full reply to a call of Probe.
	Seen netip.AddrPort
}

// Owns reports whether a payload that begins with some byte is for Receive.
func Owns(kind byte) bool {
	return wire.Kind(kind) == wire.KindProbe || wire.Kind(kind) == wire.KindWelcome
}

// Probe asks an address for its time. Only this reaches a router that is on another.
func (c *Clock) Probe(now time.Duration, to netip.AddrPort) { c.probe(now, to, search) }

func (c *Clock) probe(now time.Duration, to netip.AddrPort, why purpose) {
	c.send(to, wire.KindProbe, &probe{Nonce: uint32(now/c.tick()) ^ uint32(c.id), Purpose: why})
}

// send names no receiver, so that the envelope can choose the form.
func (c *Clock) send(to netip.AddrPort, kind wire.Kind, message any) {
	const usualBytes = 48
	c.host.Send(to, wire.Anyone, codec.Append(append(make([]byte, 0, usualBytes), byte(kind)), message))
}

// Receive takes an authentic payload of a kind that the clock Owns. Unless it is bound, it may be a recording or from another time.
func (c *Clock) Receive(now time.Duration, from netip.AddrPort, sender wire.NodeID, payload []byte, bound bool) Event {
	switch {
	case len(payload) == 0:
	case sender == c.id:
		return Event{Outcome: Self}
	case wire.Kind(payload[0]) == wire.KindProbe:
		if m := new(probe); codec.Parse(payload[1:], m) {
			c.onProbe(now, from, m, bound)
			return Event{Outcome: Probed}
		}
	case wire.Kind(payload[0]) == wire.KindWelcome:
		if m := new(reply); codec.Parse(payload[1:], m) {
			return c.onReply(now, from, sender, m)
		}
	}
	return Event{}
}

func (c *Clock) onProbe(now time.Duration, from netip.AddrPort, m *probe, bound bool) {
	r := reply{Nonce: m.Nonce, Mesh: time.Duration(c.At(now)).Microseconds(), Synced: c.synced, Backed: c.mostClocks >= backing, Full: bound}
	r.Routers = c.host.Routers()
	if wall, set := c.wall(now); set {
		r.HasWall, r.WallAhead, r.Outvoted = true, (wall - c.offset).Milliseconds(), c.outvoted(now, wall)
	}
	if c.synced {
		r.Unsure = uint64(c.unsureBy(now) / c.tick())
		r.Run, r.Stopwatch = wire.Run(c.run), c.stopwatch.Tell(now)
	}
	if m.Purpose == search {
		r.Seen = wire.AddressOf(from)
	}
	if c.synced && bound && m.Purpose >= canvass {
		r.Standing = c.claim(now)
		c.onCanvass(now, from, m.Purpose)
	}
	c.send(from, wire.KindWelcome, &r)
}

func (c *Clock) onReply(now time.Duration, from netip.AddrPort, sender wire.NodeID, m *reply) Event {
	ticks := uint32(now/c.tick()) - (m.Nonce ^ uint32(c.id))
	trip := time.Duration(ticks)*c.tick() + now%c.tick()
	if trip > c.epochs(1) || m.Unsure > uint64(c.epochs(1)/c.tick()) {
		return Event{Trip: trip, Routers: m.Routers}
	}
	event := Event{Outcome: Outsider, Trip: trip, Routers: m.Routers}
	if m.Seen.Valid() {
		event.Seen = m.Seen.AddrPort()
	}
	shown, ahead := c.spanOf(time.Duration(m.Mesh)*time.Microsecond, now-trip, now), time.Duration(m.WallAhead)*time.Millisecond
	v := vote{
		addr: from, id: sender, at: now, synced: m.Synced, hasWall: m.HasWall, outvoted: m.Outvoted, claim: m.Standing,
		mesh: shown.widened(time.Duration(m.Unsure) * c.tick()), wall: span{shown.low + ahead, shown.high + ahead},
	}
	c.trip += (trip - c.trip) / 4
	if m.Synced {
		event.Outcome = c.hearMember(now, from, v.mesh)
	}
	if m.Synced && m.Full {
		c.stopwatch.Hear(wire.Peer{Addr: wire.AddressOf(from), ID: sender}, m.Stopwatch, now, trip)
	}
	if event.Outcome == Member {
		c.shareRun(m.Run)
		if c.probeAt, c.unanswered = now+c.probeInterval(now), false; m.Backed { // any reply will do for a routine one
			c.mostClocks = max(c.mostClocks, backing)
		}
	}
	if c.synced {
		c.witness(now, &v)
	}
	if c.poll != nil {
		c.poll.add(v)
		c.weigh(now)
	}
	return event
}

func (c *Clock) hearMember(now time.Duration, from netip.AddrPort, offset span) Outcome {
	switch {
	case !c.synced:
		c.sync(now, offset)
	case !c.steer(now, from, offset):
		c.openPoll(now)
		return Dissenter
	}
	return Member
}
