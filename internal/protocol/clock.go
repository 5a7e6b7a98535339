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
	kept    meshTime // the offset by which slots and passes were last started
	synced  bool     // offset came from the mesh, or this node founded it
	samples []clockSample
}

// clockSample holds one peer's clocks as offsets from this node's monotonic clock.
type clockSample struct {
	peer            origin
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
	// A router has one vote, however often it restarts or moves.
	c.samples = slices.DeleteFunc(c.samples, func(old clockSample) bool { return old.peer.id == s.peer.id || old.peer.addr == s.peer.addr })
	c.samples = appendBounded(c.samples, s, clockSamples)
	if peers := max(int(n.size)-1, len(n.links), 1); n.size > 0 && len(c.samples) > peers {
		// The oldest are of departed peers, and have drifted with this node's own clock.
		c.samples = slices.Delete(c.samples, 0, len(c.samples)-peers)
	}
	if !c.synced {
		c.offset, c.synced = s.mesh, true
	}
	n.steerClock()
	if s.synced && n.differ(s.mesh, c.offset) {
		n.compareClocks()
	}
}

// differ reports whether two clocks are too far apart to share a pass.
func (n *Node) differ(a, b meshTime) bool { return time.Duration(a-b).Abs() > n.schedule.part(60) }

func (n *Node) mostAgree(clocks []meshTime, with meshTime) bool {
	agreeing := 0
	for _, t := range clocks {
		if !n.differ(t, with) {
			agreeing++
		}
	}
	return 2*agreeing > len(clocks)
}

// voters are the samples that count. Once a search has shown that the links are the whole side, the departed have no say.
// But a node that is left alone keeps to the time of those it has lost, if they were several.
func (n *Node) voters() []clockSample {
	samples := n.clock.samples
	if !n.search.exhausted || len(n.links) == 0 && len(samples) >= clockSamples/2 {
		return samples
	}
	return slices.DeleteFunc(slices.Clone(samples), func(s clockSample) bool { return n.linkAt(s.peer.addr) == nil })
}

func (n *Node) steerClock() {
	c := &n.clock
	meshes := append(make([]meshTime, 0, clockSamples+1), c.offset)
	walls := make([]meshTime, 0, clockSamples+1)
	if wall, ok := n.wall(); ok {
		walls = append(walls, wall-meshTime(n.now))
	}
	voters := n.voters()
	for _, s := range voters {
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
	if 2*len(walls) > len(voters)+1 {
		quarter := (len(walls) + 1) / 4
		c.offset = min(max(c.offset, walls[quarter]), walls[len(walls)-1-quarter])
		// Among few clocks the quartiles reach to a second bad one, which must not hold out against a majority that agrees.
		if middle := walls[len(walls)/2]; len(voters) < clockSamples && n.differ(middle, c.offset) && n.mostAgree(walls, middle) {
			c.offset = middle
		}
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

// canvass asks the links that have not voted, if a wall clock disputes mesh time and one vote could decide.
func (n *Node) canvass() {
	voters := n.voters()
	wall, hasWall := n.wall()
	disputes := func(s clockSample) bool { return s.hasWall && n.differ(s.wall, n.clock.offset) }
	if len(voters) == clockSamples || !disputes(clockSample{wall: wall - meshTime(n.now), hasWall: hasWall}) && !slices.ContainsFunc(voters, disputes) {
		return
	}
	for _, l := range n.links {
		if !slices.ContainsFunc(voters, func(s clockSample) bool { return s.peer == l.origin }) {
			n.knock(l.addr, knockForTime)
		}
	}
}

// leapt reports whether mesh time has moved by more than a slot since the last call. A node that has just started has dated nothing yet.
func (n *Node) leapt() bool {
	c, slot := &n.clock, n.schedule.part(8)
	leap := time.Duration(c.offset - c.kept).Abs()
	c.kept = c.offset
	return leap > slot && n.now-n.born > slot
}

// discardDates drops what the node has dated by another mesh time.
// It is in doubt for the epochs under way, since it cannot say where it was in them.
func (n *Node) discardDates() {
	n.history = history{}
	n.history.markCut(0, n.flood.slot, cutBriefly)
	for _, o := range n.outcomes {
		if o.shared {
			o.reason, o.expires = ReasonApart, 0
		}
	}
}
