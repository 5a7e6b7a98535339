package meshtime

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// Electorate is how many peers are asked before a leap. If 30% of all clocks share an error, they are most of one such sample in 200.
	Electorate = 32
	// A backing that is passed on lasts for backingLife parts in lifeParts of an epoch. Each router takes one off, so an echo cannot keep it alive.
	backingLife, lifeParts = 120, 240
	// So many outvoted clocks that agree are believed again, since those that outvoted them may be gone for good.
	appellants = 3
)

// View is what a node knows beside its peers' votes.
type View struct {
	Now      time.Duration
	Schedule Schedule
	// Wall is the router's own clock, as an offset from the monotonic one.
	Wall    Time
	HasWall bool
	// Peers is how many the node can dial, and Routers how many there may be on its side, itself included.
	Peers, Routers int
	// Leaf is set if the node reaches a larger side through a single peer.
	Leaf bool
	// Whole is the size of the mesh, if the node's side is all of it. Otherwise it is 0.
	Whole int
}

// margin is how far clocks may differ and still agree.
func (v View) margin() time.Duration { return v.Schedule.Part(120) }

// reach is how far two routers' mesh times may differ and still be one time, on which steering brings them together.
func (v View) reach() time.Duration { return v.Schedule.SlotLength() }

// ballot holds the votes of the last epoch, oldest first. It chooses between times that are out of each other's reach.
type ballot []vote

// vote has a peer's clocks as leads over the node's mesh time, so that it does not drift with the node's own clock.
type vote struct {
	peer              wire.Peer
	nonce             uint64
	synced, hasWall   bool
	outvoted          bool
	backing           wire.Backing
	at                time.Duration
	mesh, wall, error time.Duration
}

// keeps reports whether the peer is on the time that has a given lead. A reply so slow that it allows the node's own is on no other.
func (k *vote) keeps(lead time.Duration, v View) bool {
	return k.synced && (k.mesh-lead).Abs() <= v.reach()+k.error && (lead == 0 || !k.keeps(0, v))
}

func (k *vote) dissents(v View) bool { return k.synced && !k.keeps(0, v) }

// repeats takes only the backing from a second reply that says the same as the first, which was timed better.
func (c *Clock) repeats(s Sample) bool {
	for i := range c.ballot {
		k := &c.ballot[i]
		if k.peer == s.Peer && k.nonce == s.Nonce && k.synced == s.Synced && (time.Duration(s.Mesh-c.offset)-k.mesh).Abs() < s.At-k.at {
			k.backing = s.Backing
			return true
		}
	}
	return false
}

// Rival is a time that is better backed than the node's own.
type Rival struct {
	// Lead is how far it is ahead.
	Lead time.Duration
	// Kept is set if some peer is on it. Otherwise only wall clocks show it.
	Kept bool
	// Sure is set if the routers that have not been heard are unlikely to change the outcome.
	Sure bool
}

// count is the backing of a time as the node has seen it for itself.
func (c *Clock) count(lead time.Duration, v View) wire.Backing {
	b := wire.Backing{Life: backingLife}
	if lead == 0 {
		b.Routers++
	}
	// One or two clocks that were outvoted only bear out one that was not. Else a pair that is cut off would go back to each other's.
	credible := len(c.ballot) >= quorum
	if v.HasWall && (time.Duration(v.Wall-c.offset)-lead).Abs() <= v.reach() {
		b.Clocks++
		credible = c.ownWallVotes(len(c.ballot), v)
	}
	for i := range c.ballot {
		k := &c.ballot[i]
		if k.keeps(lead, v) {
			b.Routers++
		}
		if k.hasWall && (k.wall-lead).Abs() <= v.reach()+k.error {
			b.Clocks++
			credible = credible || !k.outvoted
		}
	}
	if !credible && b.Clocks < appellants {
		b.Clocks = 0
	}
	b.Routers = max(b.Routers, 1) // the node would be the first
	return b
}

// backing is the best that the node or any peer on a time knows of. So a router that can ask only a few decides as one that can ask many.
func (c *Clock) backing(lead time.Duration, v View) wire.Backing {
	best := c.count(lead, v)
	for i := range c.ballot {
		k := &c.ballot[i]
		life := int(k.backing.Life) - 1 - int((v.Now-k.at+k.error)/v.Schedule.Part(lifeParts))
		if life > 0 && k.keeps(lead, v) && weight(k.backing) > weight(best) {
			best = wire.Backing{Clocks: k.backing.Clocks, Routers: k.backing.Routers, Life: uint8(life)}
		}
	}
	return best
}

// Backing is that of the node's own time.
func (c *Clock) Backing(v View) wire.Backing {
	b := c.backing(0, v)
	b.Run = wire.Run(c.run)
	return b
}

// weight orders backings by their clocks, and then by their routers. A clock that no other bears out may be anything, so it counts as two routers.
func weight(b wire.Backing) int {
	if b.Clocks < 2 {
		return int(b.Routers) + 2*int(b.Clocks)
	}
	return int(b.Clocks)<<8 + int(b.Routers)
}

// Rival returns the best-backed time, unless that is the node's own. Of two that are kept and backed alike, the later prevails.
func (c *Clock) Rival(v View) (rival Rival, found bool) {
	own := c.Backing(v)
	best, voters, half := own, len(c.ballot)+1, min(max(v.Routers, len(c.ballot)+1), Electorate)/2
	// What a wide sample shows outweighs any word, or a side that comes back with one wrong time on all its clocks could carry off millions.
	plain := func(lead time.Duration) bool {
		seen := c.count(lead, v)
		return voters > Electorate/2 && 2*int(min(seen.Clocks, seen.Routers)) > voters
	}
	if plain(0) {
		return Rival{}, false
	}
	consider := func(lead time.Duration, kept bool) {
		b := c.backing(lead, v)
		if order := cmp.Compare(weight(b), weight(best)); order > 0 || order == 0 && kept && lead > rival.Lead+v.reach() {
			best, rival = b, Rival{Lead: lead, Kept: kept}
		}
	}
	for i := range c.ballot {
		if k := &c.ballot[i]; k.dissents(v) && plain(k.mesh) {
			return Rival{Lead: k.mesh, Kept: true, Sure: true}, true
		} else if k.dissents(v) {
			consider(k.mesh, true)
		}
	}
	for _, lead := range c.unkeptWalls(v) {
		consider(lead, false)
	}
	unopposed := best.Clocks >= 2 && voters > half && (rival.Kept || own.Clocks == 0)
	rival.Sure = int(max(best.Clocks, best.Routers)) > half || unopposed
	return rival, rival.Lead != 0
}

// unkeptWalls lists the leads of the wall clocks that are too far from any router's mesh time for steering.
func (c *Clock) unkeptWalls(v View) (leads []time.Duration) {
	note := func(lead, err time.Duration) {
		if lead.Abs() > v.reach()*3/2+err && !slices.ContainsFunc(c.ballot, func(k vote) bool { return k.keeps(lead, v) }) {
			leads = append(leads, lead)
		}
	}
	if c.ownWallVotes(len(c.ballot), v) {
		note(time.Duration(v.Wall-c.offset), 0)
	}
	for _, k := range c.ballot {
		if k.hasWall {
			note(k.wall, k.error)
		}
	}
	return leads
}

// Leap moves the clock to a rival's time.
func (c *Clock) Leap(r Rival, now time.Duration) {
	c.offset, c.behind, c.ahead, c.mostClocks = c.offset.Add(r.Lead), slack{}, slack{}, 0
	c.leaveRun(r.Lead, now)
	for i := range c.ballot {
		c.ballot[i].mesh -= r.Lead
		c.ballot[i].wall -= r.Lead
	}
}

// Recount keeps the votes taken before an instant out of the choice between times.
func (c *Clock) Recount(from time.Duration) {
	if c.ballot = slices.DeleteFunc(c.ballot, func(k vote) bool { return k.at < from }); cap(c.ballot) > 2*max(len(c.ballot), voters) {
		c.ballot = slices.Clone(c.ballot)
	}
}

// Dissenters lists the peers that were last heard on another time.
func (c *Clock) Dissenters(v View) (peers []wire.Address) {
	for _, k := range c.ballot {
		if k.dissents(v) {
			peers = append(peers, k.peer.Addr)
		}
	}
	return peers
}
