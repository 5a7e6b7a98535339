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
	// A vote steers for steeringEpochs, in which the walk brings a router as many new ones as it holds.
	steeringEpochs = 4
	// unset is where mesh time starts on a router with no clock, clear of negative slots.
	unset = Time(24 * time.Hour)
)

// Clock is the monotonic clock plus an offset. The offset follows the median of the peers'
// mesh times, which keeps nodes together, but stays between the quartiles of their wall
// clocks, which keeps the mesh on wall time. A few bad clocks move neither.
// That steering is gentle and loses nothing. Only the ballot makes the clock leap.
type Clock struct {
	offset Time
	// Synced is set once the offset has come from the mesh, or this node has founded it.
	Synced  bool
	samples []Sample
	ballot  ballot
	run     Run
	// runShared is set once a peer has been heard on the run.
	runShared bool
	// Slewing is set while the wall clocks draw the offset further than it may go ahead of the peers.
	Slewing bool
	// behind and ahead are how far the slowness of the votes may have left the offset from the mesh's.
	behind, ahead slack
	// mostClocks is the most wall clocks that have shown this time at once.
	mostClocks uint8
	// outvoted is the offset of the node's own wall clock when a quorum last found that wrong, or 0.
	outvoted Time
	// wall is that offset as last read, and steppedAt when it last changed, or 0.
	wall      Time
	steppedAt time.Duration
}

// Sample holds one peer's clocks as offsets from this node's monotonic clock.
type Sample struct {
	Peer wire.Peer
	// Nonce is that of the probe, which a peer on another time answers twice.
	Nonce      uint64
	At         time.Duration
	Mesh, Wall Time
	// Error is how far a slow reply may have put both offsets out.
	Error           time.Duration
	Synced, HasWall bool
	Backing         wire.Backing
	// Outvoted is set if the peer knows its wall clock to be wrong.
	Outvoted bool
	// earliest and latest are the least and the most that the peer's mesh offset can be.
	earliest, latest Time
	allowedOwn       bool // the node's own time when it came
}

// At converts a reading of the monotonic clock.
func (c *Clock) At(instant time.Duration) Time { return c.offset.Add(instant) }

// Latest is At, for a router on a slow line that must not think it earlier than it is.
func (c *Clock) Latest(instant time.Duration) Time { return c.At(instant + c.behind.most) }

// Lead is how much later than the mesh a router on a slow line may think it is. No round trip shows which of its ways is the slow one.
func (c *Clock) Lead() time.Duration { return c.ahead.most }

// Instant is the reverse of At.
func (c *Clock) Instant(t Time) time.Duration { return time.Duration(t - c.offset) }

// Add takes a vote. A router has one, however often it restarts or moves.
func (c *Clock) Add(s Sample) {
	if c.repeats(s) {
		return
	}
	same := func(p wire.Peer) bool { return p.ID == s.Peer.ID || p.Addr == s.Peer.Addr }
	c.samples = slices.DeleteFunc(c.samples, func(old Sample) bool { return same(old.Peer) })
	if len(c.samples) == voters {
		c.samples = slices.Delete(c.samples, 0, 1)
	}
	if !c.Synced {
		// Until now the offset was the wall clock's. One that the reply allows is the better guess, since its line may be slow one way only.
		if c.Synced = true; time.Duration(s.Mesh-c.offset).Abs() > s.Error {
			c.offset = s.Mesh
		}
		c.beginRun(s.At)
	}
	if c.ballot = slices.DeleteFunc(c.ballot, func(old vote) bool { return same(old.peer) }); len(c.ballot) == Electorate {
		c.ballot = slices.Delete(c.ballot, 0, 1)
	}
	c.ballot = append(c.ballot, vote{
		peer: s.Peer, nonce: s.Nonce, synced: s.Synced, hasWall: s.HasWall, outvoted: s.Outvoted, backing: s.Backing,
		at: s.At, mesh: time.Duration(s.Mesh - c.offset), wall: time.Duration(s.Wall - c.offset), error: s.Error,
	})
	// A slow reply votes for the time nearest to this node's own that it allows.
	nearest := func(t Time) Time { return min(max(c.offset, t.Add(-s.Error)), t.Add(s.Error)) }
	s.earliest, s.latest = s.Mesh.Add(-s.Error), s.Mesh.Add(s.Error)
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

// Steer sets the offset from the votes of the peers on the node's own time, and from the router's wall clock.
func (c *Clock) Steer(v View) {
	c.Forget(v.Now - steeringEpochs*v.Schedule.Part(1))
	c.Recount(v.Now - v.Schedule.Part(1))
	if !c.Synced && v.HasWall {
		c.offset = v.Wall
	}
	was, margin := c.offset, v.margin()
	meshes, walls, voting := make([]Time, 0, voters+1), make([]Time, 0, voters+1), 0
	near := func(t Time, limit time.Duration) bool { return time.Duration(t-was).Abs() <= limit }
	if c.ownWallVotes(len(c.samples), v) && near(v.Wall, v.Schedule.Part(1)) {
		walls = append(walls, v.Wall)
	}
	for _, s := range c.samples {
		// A slow reply that allows the node's own time abstains. Half of those would outvote every prompt one.
		if s.Error > margin && s.allowedOwn {
			continue
		}
		if voting++; s.Synced && near(s.Mesh, v.reach()) {
			meshes = append(meshes, s.Mesh)
		}
		if s.HasWall && near(s.Wall, v.Schedule.Part(1)) {
			walls = append(walls, s.Wall)
		}
	}
	// Most of a few wall clocks may be wrong by chance, so they take a node no further from its peers than clocks may differ.
	anchor, leash := was, v.reach()/2
	if slices.Sort(meshes); len(meshes) > 0 {
		anchor, leash = meshes[len(meshes)/2], margin
	}
	c.followPeers(meshes, v)
	// One wall clock among peers that have none may be anything, so it does not rule them.
	if c.Slewing = false; 2*len(walls) > voting+1 && voting >= min(max(v.Peers, len(c.samples)), quorum) {
		target := c.amongWalls(walls, margin)
		c.offset = min(max(target, min(c.offset, anchor.Add(-leash))), max(c.offset, anchor.Add(leash)))
		c.Slewing = c.offset != target
	}
	c.judgeWall(v)
	c.mostClocks = max(c.mostClocks, c.Backing(v).Clocks)
	c.offset = max(c.offset, unset.Add(-v.Now))
	if time.Duration(c.offset-was).Abs() > margin/4 {
		c.behind.at, c.ahead.at = 0, 0
	}
	c.behind.bound(c.samples, v, func(s Sample) Time { return s.latest - c.offset })
	c.ahead.bound(c.samples, v, func(s Sample) Time { return c.offset - s.earliest })
	c.shareRun(v)
}

// followPeers takes the median of the peers' offsets and the node's own.
func (c *Clock) followPeers(meshes []Time, v View) {
	if len(meshes) != 1 {
		meshes = append(meshes, c.offset)
		slices.Sort(meshes)
		c.offset = meshes[len(meshes)/2]
		return
	}
	theirs := meshes[0]
	// Of two, the later prevails, so that a pair agrees. Where there are more to ask, one fast clock must not carry the node off.
	later := theirs > c.offset && (v.Peers < quorum || time.Duration(theirs-c.offset) <= 4*v.margin())
	// A peer whose time is this node's wall clock is a second witness to that.
	witness := c.WallDiffers(v) && time.Duration(v.Wall-theirs).Abs() <= v.margin()
	if later || witness || v.Leaf {
		c.offset = theirs
	}
}

// amongWalls is the nearest offset between the quartiles of the wall clocks.
func (c *Clock) amongWalls(walls []Time, margin time.Duration) Time {
	slices.Sort(walls)
	quarter, middle := (len(walls)+1)/4, walls[len(walls)/2]
	target := min(max(c.offset, walls[quarter]), walls[len(walls)-1-quarter])
	// The quartiles may reach to a second bad clock, which must not hold out against a majority that agrees.
	if time.Duration(target-middle).Abs() > margin && mostWithin(walls, middle, margin) {
		return middle
	}
	return target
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

// WallDiffers reports whether the router's own clock is set, and is further from mesh time than a failure can be timed.
func (c *Clock) WallDiffers(v View) bool {
	return v.HasWall && time.Duration(v.Wall-c.offset).Abs() > 4*v.margin()
}

// judgeWall notes whether enough other clocks contradict the router's own. Votes from before that was stepped
// say nothing, as all may have been set together. The node's own are renewed at once, but its peers' word lingers.
func (c *Clock) judgeWall(v View) {
	if c.wall != 0 && time.Duration(v.Wall-c.wall).Abs() > 4*v.margin() {
		c.steppedAt = v.Now
	}
	c.wall = v.Wall
	var others wire.Backing
	if steady := v.Now - c.steppedAt; c.steppedAt == 0 || steady > v.Schedule.Part(2)*3 {
		others = c.Backing(v)
	} else if steady > v.Schedule.SlotLength() {
		since := *c
		since.ballot = slices.Clone(c.ballot)
		since.Recount(c.steppedAt)
		others = since.count(0, v)
	}
	if others.Clocks >= quorum-1 {
		if c.outvoted = 0; c.WallDiffers(v) {
			c.outvoted = v.Wall
		}
	} else if 0 < v.Whole && v.Whole < quorum {
		c.outvoted = 0 // the quorum is gone for good
	}
}

// ownWallVotes reports whether the router's clock counts among so many peers' votes. One that
// loses its line must not go back to a clock that it knows to be wrong, unless that has been set since.
func (c *Clock) ownWallVotes(votes int, v View) bool {
	return v.HasWall && (votes >= quorum || !c.Outvoted(v))
}

// Outvoted reports whether a quorum has found the router's clock wrong, and it has not been set since.
func (c *Clock) Outvoted(v View) bool {
	return c.outvoted != 0 && c.WallDiffers(v) && time.Duration(v.Wall-c.outvoted).Abs() < time.Duration(c.offset-c.outvoted).Abs()/2
}
