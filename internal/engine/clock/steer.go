package clock

import (
	"net/netip"
	"time"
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

func (s span) nearest(t time.Duration) time.Duration { return min(max(t, s.low), s.high) }

// gap is how far the span lies ahead of an offset. It is 0 if it holds that.
func (s span) gap(t time.Duration) time.Duration { return s.nearest(t) - t }

// overlap has a negative width if the spans lie apart.
func (s span) overlap(other span) span { return span{max(s.low, other.low), min(s.high, other.high)} }

// steering is what the round trips have shown.
type steering struct {
	// bounds held the side's offset at heardAt. They hold the router's own, unless the last peer that it heard disagreed.
	bounds  span
	heardAt time.Duration
	// moved is how far they have forced the offset since movedFrom.
	moved, movedFrom time.Duration
	// drift is the most that the monotonic clock is thought to gain or lose in a unit of time.
	drift float64
}

// A Stamp is mesh time in two bytes, for a reply. NoStamp is from a router that is unsure of the time.
type Stamp uint16

// NoStamp says nothing.
const NoStamp Stamp = 0

// Stamp is to be read when the reply is sent.
func (c *Clock) Stamp(now time.Duration) Stamp {
	if !c.synced || c.unsureBy(now) > c.aim() {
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
	own := time.Duration(c.At(now)) / c.tick()
	stamped := (own + time.Duration(int16(stamp-Stamp(own)))) * c.tick()
	shown := c.spanOf(stamped, min(sentAt+held, now), now)
	if !c.steer(now, shown) || c.poll != nil {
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
func (c *Clock) steer(now time.Duration, peer span) bool {
	own := c.bounds.widened(c.drifted(now - c.heardAt))
	if own.with(c.offset).overlap(peer).width() < -c.margin() {
		return false
	}
	both, gap := own.overlap(peer), peer.gap(c.offset)
	seconded := gap != 0 && (gap > 0) == (own.gap(c.offset) > 0) && own.gap(c.offset) != 0
	contradicts := both.width() < 0
	if contradicts {
		both = peer
	}
	c.bounds, c.heardAt = both, now
	if contradicts && gap != 0 && !seconded {
		// One peer's word against all earlier ones moves nothing, but Error covers it until the next.
		if gap.Abs() > c.aim() {
			c.probeAtRandom(now)
		}
		return true
	}
	c.settle(now)
	return true
}

// measureDrift doubles the rate at which the offset has had to move. The estimate rises at once, and halves in each pause.
func (c *Clock) measureDrift(now, forced time.Duration) {
	c.moved += forced
	since := now - c.movedFrom
	shown := 2 * float64(c.moved.Abs()) / float64(max(since, c.pause()*3/4))
	if since >= c.pause() {
		c.drift, c.moved, c.movedFrom = c.drift/2, 0, now
	}
	c.drift = min(max(c.drift, shown, leastDrift), mostDrift)
}

// settle puts the offset inside the bounds. As each router leans toward its wall clock, the mesh follows most of them.
func (c *Clock) settle(now time.Duration) {
	was, forced := c.offset, c.bounds.gap(c.offset) != 0
	if forced {
		c.offset = c.bounds.widened(-min(c.play(), c.bounds.width()/2)).nearest(c.offset)
	}
	if wall, set := c.wall(now); set && (wall-c.offset).Abs() <= c.margin() {
		c.offset = c.bounds.nearest(wall)
	}
	switch move := c.offset - was; {
	case move.Abs() > c.pause():
		c.leap(now, move)
	case forced:
		c.measureDrift(now, move)
	default:
		c.measureDrift(now, 0)
	}
}

func (c *Clock) alone(now time.Duration) bool { return now-c.heardAt > c.epochs(aloneEpochs) }

// possible holds the side's offset and the router's own.
func (c *Clock) possible(now time.Duration) span {
	s := span{c.offset, c.offset}
	if c.synced && !c.alone(now) {
		s = c.bounds.widened(c.drifted(now - c.heardAt)).with(c.offset - c.play()).with(c.offset + c.play())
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
	if c.alone(now) {
		return c.rivalLead().Abs()
	}
	return c.drifted(now-c.heardAt) + c.bounds.gap(c.offset).Abs() + c.rivalLead().Abs()
}
