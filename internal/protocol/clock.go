package protocol

import (
	"slices"
	"time"
)

// meshTime is nanoseconds since 1970 on the mesh's shared clock.
type meshTime int64

const (
	// clockSamples peers vote, with the node itself.
	clockSamples = 8
	// unsetClock is where mesh time starts on a router with no clock, clear of negative slots.
	unsetClock = meshTime(24 * time.Hour)
)

// clock is the monotonic clock plus an offset. The offset follows the median of
// the peers' mesh times, which keeps nodes together, but stays between the
// quartiles of their wall clocks, which keeps the mesh on wall time. A few bad
// clocks move neither.
type clock struct {
	offset  meshTime
	synced  bool // offset came from the mesh, or this node founded it
	samples []clockSample
}

// clockSample holds one peer's clocks as offsets from this node's monotonic clock.
type clockSample struct {
	peer            NodeID
	mesh, wall      meshTime
	synced, hasWall bool
}

func (n *Node) meshAt(t Instant) meshTime { return meshTime(t) + n.clock.offset }

func (n *Node) meshNow() meshTime { return n.meshAt(n.now) }

func (n *Node) instant(t meshTime) Instant { return Instant(t - n.clock.offset) }

func (n *Node) passStart(e EpochID) Instant { return n.instant(n.schedule.passStart(e)) }

func (n *Node) wall() (meshTime, bool) {
	t, ok := n.host.Wall()
	return meshTime(t.UnixNano()), ok
}

func (n *Node) sampleClock(s clockSample) {
	c := &n.clock
	c.samples = slices.DeleteFunc(c.samples, func(old clockSample) bool { return old.peer == s.peer })
	c.samples = appendBounded(c.samples, s, clockSamples)
	if peers := max(int(n.size)-1, len(n.links), 1); n.size > 0 && len(c.samples) > peers {
		// The oldest are of departed peers, and have drifted with this node's own clock.
		c.samples = slices.Delete(c.samples, 0, len(c.samples)-peers)
	}
	if !c.synced {
		c.offset, c.synced = s.mesh, true
	}
	n.steerClock()
	if time.Duration(s.mesh-c.offset).Abs() > n.schedule.part(60) && s.synced {
		n.compareClocks()
	}
}

func (n *Node) steerClock() {
	c := &n.clock
	meshes := append(make([]meshTime, 0, clockSamples+1), c.offset)
	walls := make([]meshTime, 0, clockSamples+1)
	if wall, ok := n.wall(); ok {
		walls = append(walls, wall-meshTime(n.now))
	}
	for _, s := range c.samples {
		if s.synced {
			meshes = append(meshes, s.mesh)
		}
		if s.hasWall {
			walls = append(walls, s.wall)
		}
	}
	slices.Sort(meshes)
	slices.Sort(walls)
	c.offset = meshes[len(meshes)/2]
	// One wall clock among peers that have none may be anything, so it does not rule them.
	if 2*len(walls) > len(c.samples)+1 {
		quarter := (len(walls) + 1) / 4
		c.offset = min(max(c.offset, walls[quarter]), walls[len(walls)-1-quarter])
	}
	c.offset = max(c.offset, unsetClock-meshTime(n.now))
}

// compareClocks asks every link for the time, at most once a slot.
func (n *Node) compareClocks() {
	if n.now < n.nextClockCheck {
		return
	}
	n.nextClockCheck = n.now + n.schedule.part(8)
	for _, l := range n.links {
		n.knock(l.addr, knockForTime)
	}
}
