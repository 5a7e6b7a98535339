package clock

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// leastDrift is twice the fastest that NTP slews a clock, and ten times a poor crystal's error.
	leastDrift = 0.001
	// mostDrift is twice that of the worst clock that is to be kept in step, with room to spare.
	mostDrift = 0.25
	// A router that has heard no time for aloneEpochs is a side of its own.
	aloneEpochs = 4
)

// span is the least and the most that an offset can be.
type span struct{ low, high time.Duration }

func (s span) width() time.Duration          { return s.high - s.low }
func (s span) middle() time.Duration         { return s.low + s.width()/2 }
func (s span) widened(by time.Duration) span { return span{s.low - by, s.high + by} }
func (s span) with(t time.Duration) span     { return span{min(s.low, t), max(s.high, t)} }

func (s span) inner(by time.Duration) span { return s.widened(-min(by, s.width()/2)) }

func (s span) nearest(t time.Duration) time.Duration { return min(max(t, s.low), s.high) }

// gap is how far the span lies ahead of an offset. It is 0 if it holds that.
func (s span) gap(t time.Duration) time.Duration { return s.nearest(t) - t }

// overlap has a negative width if the spans lie apart.
func (s span) overlap(other span) span { return span{max(s.low, other.low), min(s.high, other.high)} }

// steering is what the round trips have shown.
type steering struct {
	// bounds held the side's offset at heardAt. They hold the router's own.
	bounds  span
	heardAt time.Duration
	// objection is the last span that left the router's offset out, until another peer seconds or contradicts it.
	objection span
	objector  peerHash
	// drift is the most that the monotonic clock is thought to gain or lose in a unit of time.
	drift float64
	// moved is how far peers last made the offset move, at movedAt.
	moved, movedAt time.Duration
}

// peerHash tells a few addresses apart. It is 0 for none.
type peerHash uint16

func hashOf(addr netip.AddrPort) peerHash {
	ip := addr.Addr().As16()
	return max(peerHash(wire.Hash(binary.BigEndian.Uint64(ip[:]), binary.BigEndian.Uint64(ip[8:]), uint64(addr.Port()))), 1)
}

// A Stamp is mesh time in two bytes, for a reply. NoStamp is from a router that is unsure of the time.
type Stamp uint16

// NoStamp says nothing.
const NoStamp Stamp = 0

// Stamp is to be read when the reply is sent.
func (c *Clock) Stamp(now time.Duration) Stamp {
	if !c.synced || c.unsureBy(now) > c.aim() || c.rivalLead() != 0 {
		return NoStamp
	}
	return Stamp(time.Duration(c.At(now)) / c.tick())
}

// Observe takes the stamp of a bound reply to a request that left at sentAt, and that the peer held for at least so long.
// If the reply may be to any of several requests, sentAt must be that of the first.
func (c *Clock) Observe(now time.Duration, from netip.AddrPort, stamp Stamp, sentAt, held time.Duration) {
	if !c.synced || stamp == NoStamp {
		return
	}
	if c.unanswered && c.mostClocks < backing {
		c.unanswered = false
		c.probe(now, from, routine)
	}
	ticks := int64(c.At(now)) / int64(c.tick())
	ticks += int64(int16(stamp - Stamp(ticks)))
	stamped := time.Duration(ticks) * c.tick()
	shown := c.spanOf(stamped, min(sentAt+held, now), now)
	if !c.steer(now, from, shown) || c.poll != nil {
		c.openPoll(now).add(vote{addr: from, at: now, synced: true, mesh: shown})
		c.weigh(now)
	}
}

// spanOf is the offset of a clock that showed some time, to within a tick, between two instants.
func (c *Clock) spanOf(shown, from, to time.Duration) span {
	return span{shown - to, shown + c.tick() - from}.widened(c.play() + c.drifted(to-from))
}

// drifted stops where it would let steering take another side's time for the router's own.
func (c *Clock) drifted(in time.Duration) time.Duration {
	return min(time.Duration(c.drift*float64(in)), c.epochs(1)/4)
}

// steer takes a peer's offset, and reports whether that is on the router's own time.
func (c *Clock) steer(now time.Duration, from netip.AddrPort, peer span) bool {
	drifted := c.drifted(now - c.heardAt)
	own := c.bounds.widened(drifted)
	both, gap := own.overlap(peer), peer.gap(c.offset)
	if both.width() < -c.margin() {
		return false
	}
	// One peer moves a router only if it is much surer of the time. So a clock that runs fast carries nobody off.
	surer := both.width() >= 0 && (gap.Abs() <= drifted || 2*peer.width() < own.width())
	if gap != 0 && !surer && !c.seconded(from, gap) {
		if c.objector == 0 && gap.Abs() > c.play() {
			c.askAnother(now, from)
		}
		c.objection, c.objector = peer, hashOf(from)
		return true
	}
	if both.width() < 0 {
		both = peer
	}
	c.drift = max(c.drift*math.Exp2(-float64(now-c.heardAt)/float64(c.epochs(1)/2)), leastDrift)
	c.bounds, c.heardAt, c.objector = both, now, 0
	c.settle(now)
	return true
}

// seconded reports whether a second peer objects the same way. A router's only peer may second itself.
func (c *Clock) seconded(from netip.AddrPort, gap time.Duration) bool {
	alike := c.objector != 0 && (gap > 0) == (c.objection.gap(c.offset) > 0)
	return alike && (c.objector != hashOf(from) || len(c.host.Peers(2)) < 2)
}

func (c *Clock) askAnother(now time.Duration, than netip.AddrPort) {
	for _, peer := range c.host.Peers(2) {
		if peer != than {
			c.probe(now, peer, routine)
			return
		}
	}
}

// measureDrift doubles the rate that two moves the same way show. One alone may be a step. The estimate halves in each half of an epoch.
func (c *Clock) measureDrift(now, move time.Duration) {
	if c.moved != 0 && (move > 0) == (c.moved > 0) {
		shown := float64(move.Abs()) / float64(max(now-c.movedAt, c.pause()/4))
		c.drift = min(max(c.drift, 2*shown), mostDrift)
		c.probeAt = min(c.probeAt, now+c.probeInterval(now))
	}
	c.moved, c.movedAt = move, now
}

// settle puts the offset inside the bounds. As each router leans toward its wall clock, the mesh follows most of them.
func (c *Clock) settle(now time.Duration) {
	was, forced := c.offset, c.bounds.gap(c.offset) != 0
	if forced {
		c.offset = c.bounds.inner(c.play()).nearest(c.offset)
	}
	if wall, set := c.wall(now); set && (wall-c.offset).Abs() <= c.margin() {
		if c.offset = wall; c.bounds.gap(wall) != 0 {
			c.offset = c.bounds.inner(c.play() / 2).nearest(wall)
		}
	}
	switch move := c.offset - was; {
	case move.Abs() > c.pause():
		c.leap(now, move)
	case forced:
		c.measureDrift(now, move)
	}
}

func (c *Clock) alone(now time.Duration) bool { return now-c.heardAt > c.epochs(aloneEpochs) }

// possible holds the side's offset and the router's own.
func (c *Clock) possible(now time.Duration) span {
	s := span{c.offset, c.offset}
	if c.synced && !c.alone(now) {
		s = c.bounds.with(c.offset - c.play()).with(c.offset + c.play())
		if c.objector != 0 {
			s = s.with(c.objection.low).with(c.objection.high)
		}
		s = s.widened(c.drifted(now - c.heardAt))
	}
	return s.with(c.offset + c.rivalLead())
}

// Error is how far the router's time may be from that of its side, either way. It means nothing until the router is synced.
func (c *Clock) Error(now time.Duration) time.Duration { return max(c.Lead(now), c.Lag(now)) }

// Lead is how much later than its side the router may think it is, as on a line whose upload is slow.
func (c *Clock) Lead(now time.Duration) time.Duration { return c.offset - c.possible(now).low }

// Lag is how much earlier.
func (c *Clock) Lag(now time.Duration) time.Duration { return c.possible(now).high - c.offset }

// unsureBy is the part of the error that a peer cannot see. The rest comes from the router's line, which a round trip to it takes too.
func (c *Clock) unsureBy(now time.Duration) time.Duration {
	switch {
	case c.alone(now):
		return 0
	case c.objector != 0:
		return c.drifted(now-c.heardAt) + c.objection.gap(c.offset).Abs()
	}
	return c.drifted(now - c.heardAt)
}
