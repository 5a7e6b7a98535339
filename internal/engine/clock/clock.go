// Package clock keeps a router on mesh time, and says how far off it may be.
//
// Mesh time is the monotonic clock plus an offset. Two mechanisms set that:
//
//   - Steering (steer.go). A round trip shows a span that holds the peer's offset. The router keeps the intersection
//     of those spans, and stays inside it, as near to its own wall clock as it can. That span is its error.
//   - Polls (poll.go, ballot.go). A peer or a wall clock that is far outside the span makes the router ask ever more
//     peers for their clocks. It then keeps or takes the time that stands best, by an order that all routers share.
//
// See journal/mesh-time-among-seats.md.
package clock

import (
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/stopwatch"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// unset is where mesh time starts on a router with no wall clock, clear of negative epochs.
	unset = 24 * time.Hour
	// A count of the side stands for countEpochs.
	countEpochs = 2
)

// Host is what a Clock needs from outside. Its methods must not call the Clock.
type Host interface {
	// Wall reads the router's own clock; ok is false if it was never set.
	Wall() (t time.Time, ok bool)
	Send(to netip.AddrPort, receiver wire.NodeID, payload []byte)
	// Peers draws up to so many different routers that a packet is likely to reach. They must include those that have
	// lately called, such as a keeper's routers, or no clock behind a NAT would have a vote.
	Peers(most int) []netip.AddrPort
	// Routers is the size of the router's ring, or 0 if that or the router has stopped. Only a probe's reply can tell it to a router behind a very slow line.
	Routers() uint32
	// Tracef tells the lab of a decision.
	Tracef(format string, args ...any)
}

// Config is what a Clock starts from.
type Config struct {
	ID    wire.NodeID
	Epoch time.Duration
	// Stopwatch is kept in step with the peers', unless it is nil.
	Stopwatch *stopwatch.Watch
}

// scale is the length of an epoch, from which all tolerances follow.
type scale time.Duration

func (s scale) epochs(n int) time.Duration { return time.Duration(s) * time.Duration(n) }

// tick is the unit of stamps and nonces. 2¹⁶ of them span the four epochs beyond which no envelope opens.
func (s scale) tick() time.Duration { return time.Duration(s) >> 14 }

// play is how far a peer that gives a stamp is taken to be from the side's time.
func (s scale) play() time.Duration { return time.Duration(s) / 1200 }

// aim is how closely routers are meant to agree: a tenth of the blur of E/30.
func (s scale) aim() time.Duration { return time.Duration(s) / 300 }

// margin is how far two clocks may differ and still show one time.
func (s scale) margin() time.Duration { return time.Duration(s) / 120 }

// pause separates a router's polls.
func (s scale) pause() time.Duration { return time.Duration(s) / 12 }

// Clock is one router's mesh time. Every now is a reading of its monotonic clock.
// Mesh time can also go back by less than a leap.
type Clock struct {
	host Host
	id   wire.NodeID
	scale
	// offset is mesh time less the monotonic clock. All other times are kept as offsets too.
	offset time.Duration
	synced bool
	leaps  int

	steering
	polling
	past
	stopwatch *stopwatch.Watch

	// The last routine probe left at probedAt, and the next is due by probeAt.
	probedAt, probeAt time.Duration
	// unanswered is set until a member has replied, or the probe has been repeated to one that is known to be in reach.
	unanswered bool
	// routers is the side's count at countedAt.
	routers   uint32
	countedAt time.Duration
}

// New starts on the router's own wall clock, and is not yet synced.
func New(cfg Config, host Host, now time.Duration) *Clock {
	c := &Clock{host: host, id: cfg.ID, scale: scale(cfg.Epoch), offset: unset - now, stopwatch: cfg.Stopwatch}
	c.drift = leastDrift
	c.Tick(now)
	return c
}

// At converts a reading of the monotonic clock.
func (c *Clock) At(now time.Duration) meshtime.Time { return meshtime.Time(c.offset + now) }

// Time is At as a date.
func (c *Clock) Time(now time.Duration) time.Time { return time.Unix(0, int64(c.At(now))).UTC() }

// Synced reports whether the time has come from a member, or the router has founded it. Until then no peer takes it.
func (c *Clock) Synced() bool { return c.synced }

// Leaps rises whenever mesh time jumps by over E/12, the longest time between two passes. What the router knew of its epochs is then void.
func (c *Clock) Leaps() int { return c.leaps }

// Found makes the router's own clock mesh time, unless it is synced already.
func (c *Clock) Found(now time.Duration) {
	if !c.synced {
		c.Tick(now)
		c.sync(now, span{c.offset, c.offset})
		c.openPoll(now)
	}
}

// Counted takes the size of each settled pass. Of two sides that meet on different times, the much larger prevails.
func (c *Clock) Counted(now time.Duration, routers uint32) { c.routers, c.countedAt = routers, now }

// count is the size of the side, or 0 if that is unknown.
func (c *Clock) count(now time.Duration) uint32 {
	if now-c.countedAt > c.epochs(countEpochs) {
		return 0
	}
	return c.routers
}

// Tick returns the instant at which it is next due. It must also be called once a step, to notice that the wall clock was set.
func (c *Clock) Tick(now time.Duration) (next time.Duration) {
	wall, set := c.wall(now)
	if !c.synced {
		if set {
			c.offset = wall
		}
		return now + c.epochs(1)
	}
	if set {
		c.watchWall(now, wall)
	}
	if now >= c.probeDue(now) {
		for _, peer := range c.host.Peers(1) {
			c.probe(now, peer, routine)
		}
		c.probedAt, c.probeAt, c.unanswered = now, now+c.probeInterval(now), true
	}
	if c.poll != nil && now >= c.poll.due {
		c.nextRound(now)
	}
	if c.poll != nil {
		return min(c.probeDue(now), c.poll.due)
	}
	return c.probeDue(now)
}

// probeDue is sooner for a router that gets no stamps, as a keeper, so that it notices in time if its clock begins to run fast.
func (c *Clock) probeDue(now time.Duration) time.Duration {
	if c.alone(now) {
		return c.probeAt
	}
	return min(c.probeAt, max(c.heardAt, c.probedAt)+c.pause()*5/2)
}

// probeInterval is an epoch on average, which gives the stopwatch its witnesses for about 3 B/s.
// A clock that drifts needs the time sooner.
func (c *Clock) probeInterval(now time.Duration) time.Duration {
	mean := min(c.epochs(1), time.Duration(float64(2*c.margin())/c.drift))
	if c.witnesses[backing-1].peer == 0 { // a date and the stopwatch need that many
		mean = min(mean, max(c.pause(), (now-c.runBegan)/4))
	}
	return c.about(now, mean)
}

// about draws a wait within a quarter of a mean, so that routers fall out of step.
func (c *Clock) about(now, mean time.Duration) time.Duration {
	return mean*3/4 + time.Duration(wire.Hash(uint64(c.id), uint64(now))%uint64(mean/2))
}

// wall is the router's own clock as an offset.
func (c *Clock) wall(now time.Duration) (offset time.Duration, set bool) {
	t, ok := c.host.Wall()
	if !ok {
		return 0, false
	}
	return max(time.Duration(t.UnixNano()), unset) - now, true
}

// Offset is mesh time less the router's own clock, or 0 if that is unset.
func (c *Clock) Offset(now time.Duration) time.Duration {
	if wall, set := c.wall(now); set {
		return c.offset - wall
	}
	return 0
}

// sync takes the first time. A wall clock that the span allows is the best guess, since a line may be slow one way only.
func (c *Clock) sync(now time.Duration, s span) {
	c.jump(now, s)
	c.beginRun(now)
	c.synced = true
}

// jump moves to a time that steering would not reach.
func (c *Clock) jump(now time.Duration, s span) {
	was := c.offset
	c.bounds, c.heardAt, c.objector = s, now, 0
	if wall, set := c.wall(now); set && s.gap(wall) == 0 {
		c.offset = wall
	} else {
		c.offset = s.middle()
	}
	if (c.offset - was).Abs() > c.pause() {
		c.leap(now, c.offset-was)
	}
}

func (c *Clock) leap(now, lead time.Duration) {
	c.host.Tracef("leaps by %v", lead)
	c.leaps++
	c.leaveRun(now, lead)
}
