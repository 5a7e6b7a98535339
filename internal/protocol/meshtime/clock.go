package meshtime

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// voters is how many peers vote, with the node itself.
	voters = 8
	// With fewer votes than quorum, two wrong wall clocks that meet would carry a node off.
	quorum = 5
	// No clock that keeps a router in step is slow by more than one part in slowestClock.
	slowestClock = 100
	// Wall clocks move the offset only to where most of them lie, to within spreadMargins or one part in leapShare of the way.
	spreadMargins, leapShare = 120, 16
	// unset is where mesh time starts on a router with no clock, clear of negative slots.
	unset = Time(24 * time.Hour)
)

// Clock is the monotonic clock plus an offset. The offset follows the median of the peers'
// mesh times, which keeps nodes together, but stays between the quartiles of their wall
// clocks, which keeps the mesh on wall time. A few bad clocks move neither.
type Clock struct {
	offset Time
	// Synced is set once the offset has come from the mesh, or this node has founded it.
	Synced  bool
	samples []Sample
	// behind is how far the slowness of the votes may have left the offset behind the mesh's.
	behind time.Duration
	// boundAt is when votes last bounded that, or 0.
	boundAt time.Duration
	// outvoted is the offset of the node's own wall clock when a quorum last found that wrong, or 0.
	outvoted Time
}

// Sample holds one peer's clocks as offsets from this node's monotonic clock.
type Sample struct {
	Peer       wire.Peer
	At         time.Duration
	Mesh, Wall Time
	// Error is how far a slow reply may have put both offsets out.
	Error           time.Duration
	Synced, HasWall bool
	// latest is the most that the peer's mesh offset can be.
	latest     Time
	allowedOwn bool // the node's own time when it came
}

// At converts a reading of the monotonic clock.
func (c *Clock) At(instant time.Duration) Time { return c.offset.Add(instant) }

// Latest is At, for a router on a slow line that must not think it earlier than it is.
func (c *Clock) Latest(instant time.Duration) Time { return c.At(instant + c.behind) }

// Instant is the reverse of At.
func (c *Clock) Instant(t Time) time.Duration { return time.Duration(t - c.offset) }

// Add takes a vote. A router has one, however often it restarts or moves.
func (c *Clock) Add(s Sample) {
	c.samples = slices.DeleteFunc(c.samples, func(old Sample) bool { return old.Peer.ID == s.Peer.ID || old.Peer.Addr == s.Peer.Addr })
	if len(c.samples) == voters {
		c.samples = slices.Delete(c.samples, 0, 1)
	}
	if !c.Synced {
		c.offset, c.Synced = s.Mesh, true
	}
	// A slow reply votes for the time nearest to this node's own that it allows.
	nearest := func(t Time) Time { return min(max(c.offset, t.Add(-s.Error)), t.Add(s.Error)) }
	s.latest = s.Mesh.Add(s.Error)
	s.Mesh, s.Wall = nearest(s.Mesh), nearest(s.Wall)
	s.allowedOwn = s.Mesh == c.offset
	c.samples = append(c.samples, s)
}

// Forget drops the votes taken before an instant, which have drifted with this node's own clock.
func (c *Clock) Forget(before time.Duration) {
	c.samples = slices.DeleteFunc(c.samples, func(s Sample) bool { return s.At < before })
}

// Keep drops all but the newest few votes, since a side with few routers has no more.
func (c *Clock) Keep(count int) {
	c.samples = slices.Delete(c.samples, 0, max(len(c.samples)-count, 0))
}

// Votes is how many peers vote.
func (c *Clock) Votes() int { return len(c.samples) }

// Wants reports whether a peer's vote is missing while there are too few to outvote a wrong clock.
func (c *Clock) Wants(peer wire.NodeID) bool {
	return len(c.samples) < quorum && !slices.ContainsFunc(c.samples, func(s Sample) bool { return s.Peer.ID == peer })
}

// Steer sets the offset from the votes and from the router's own wall clock, as an offset too.
// Clocks within margin of each other agree. peers is how many could vote, as far as is known.
func (c *Clock) Steer(wall Time, hasWall bool, peers int, now, margin time.Duration) {
	was, meshes := c.offset, append(make([]Time, 0, voters+1), c.offset)
	walls := make([]Time, 0, voters+1)
	// A router that loses its line must not go back to a clock that it knows to be wrong, unless that has been set since.
	if hasWall && (len(c.samples) >= quorum || !c.stillWrong(wall)) {
		walls = append(walls, wall)
	}
	voting := 0
	for _, s := range c.samples {
		// A slow reply that allows the node's own time abstains. Half of those would outvote every prompt one.
		if s.Error > margin && s.allowedOwn {
			continue
		}
		if voting++; s.Synced {
			meshes = append(meshes, s.Mesh)
		}
		if s.HasWall {
			walls = append(walls, s.Wall)
		}
	}
	slices.Sort(meshes)
	slices.Sort(walls)
	// Of two, the later prevails, so that a pair agrees. Where there are more to ask, one fast clock must not carry the node off.
	if later := meshes[len(meshes)/2]; len(meshes) != 2 || peers < quorum || time.Duration(later-c.offset) <= 4*margin {
		c.offset = later
	}
	// But a peer whose time is this node's wall clock is a second witness to that. It may have outvoted its own, with peers that this node cannot ask.
	if len(meshes) == 2 && hasWall && time.Duration(wall-was).Abs() > 4*margin {
		if theirs := meshes[0] + meshes[1] - was; time.Duration(wall-theirs).Abs() <= margin {
			c.offset = theirs
		}
	}
	// One wall clock among peers that have none may be anything, so it does not rule them.
	if 2*len(walls) > voting+1 && voting >= min(max(peers, len(c.samples)), quorum) {
		c.followWalls(walls, margin)
		if voting >= quorum {
			if c.outvoted = 0; hasWall && time.Duration(wall-c.offset).Abs() > 4*margin {
				c.outvoted = wall
			}
		}
	}
	c.offset = max(c.offset, unset.Add(-now))
	if time.Duration(c.offset-was).Abs() > margin/4 {
		c.boundAt = 0
	}
	c.boundLag(now, margin)
}

// followWalls keeps the offset between the quartiles of the sorted wall clocks.
func (c *Clock) followWalls(walls []Time, margin time.Duration) {
	quarter, middle := (len(walls)+1)/4, walls[len(walls)/2]
	target := min(max(c.offset, walls[quarter]), walls[len(walls)-1-quarter])
	// The quartiles may reach to a second bad clock, which must not hold out against a majority that agrees.
	if time.Duration(target-middle).Abs() > margin && mostWithin(walls, middle, margin) {
		target = middle
	}
	// Among a few clocks that all differ, the middle one is as likely to be wrong as any.
	if leap := time.Duration(target - c.offset).Abs(); mostWithin(walls, target, max(leap/leapShare, spreadMargins*margin)) {
		c.offset = target
	}
}

func mostWithin(walls []Time, t Time, margin time.Duration) bool {
	near := 0
	for _, wall := range walls {
		if time.Duration(wall-t).Abs() <= margin {
			near++
		}
	}
	return 2*near > len(walls)
}

func (c *Clock) stillWrong(wall Time) bool {
	return c.outvoted != 0 && time.Duration(wall-c.outvoted).Abs() < time.Duration(c.offset-c.outvoted).Abs()/2
}

// boundLag goes by the tightest of the votes that agree with the node's own time. A spell of slow ones does not undo what prompt ones have shown.
func (c *Clock) boundLag(now, margin time.Duration) {
	lags := make([]time.Duration, 0, voters)
	for _, s := range c.samples {
		if lag := time.Duration(s.latest - c.offset); lag >= -margin && lag <= 2*s.Error+margin {
			lags = append(lags, max(lag, 0))
		}
	}
	if len(lags) == 0 {
		c.behind, c.boundAt = 0, 0
		return
	}
	if c.boundAt != 0 {
		lags = append(lags, c.behind+(now-c.boundAt)/slowestClock)
	}
	c.behind, c.boundAt = slices.Min(lags), now
}
