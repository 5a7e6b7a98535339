package overlay

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// After so many packets have gone straight in vain, every second one goes by a carrier. A carrier doubles the bytes and the loss.
	straightTries = 4
	// After so many, a carrier that works takes nearly all. With 30% of packets lost, one silence in 3,000 is that long.
	blockedAfter = 12
	// maxWays is above the fellows and partners that a keeper among 4 million waits for at once.
	maxWays = 48
)

// ways are the routers that have not been heard directly since they were last sent to.
// NAT, a firewall or a gateway may part two routers that both reach a third, so no silence is that of one path alone.
type ways struct {
	list []way
	// heard are the last two routers that have been heard directly, the latest first.
	heard [2]wire.Peer
	// proven is the last carrier that has reached a silent router.
	proven   wire.Peer
	provenAt time.Duration
}

type way struct {
	// Route has the carrier that has last brought anything from the router.
	Route
	// straight counts the packets that have gone without one, the last at straightAt. The first left at askedAt.
	straight            int
	askedAt, straightAt time.Duration
	// unanswered counts all that have left since anything has come.
	unanswered int
	// straightNext is set if it is the turn of the direct path.
	straightNext bool
}

func (w *ways) index(id wire.ID) int {
	return slices.IndexFunc(w.list, func(way way) bool { return way.ID == id })
}

// note takes the route by which a message has come.
func (w *ways) note(from Route, now time.Duration) {
	last := from.Peer
	if from.Carried() {
		last = from.Via
	}
	if last.ID != w.heard[0].ID {
		w.heard[1] = w.heard[0]
	}
	w.heard[0] = last
	switch at := w.index(from.ID); {
	case at < 0:
	case from.Carried():
		w.list[at].Route, w.list[at].unanswered = from, 0
		w.proven, w.provenAt = from.Via, now
	default:
		w.list = slices.Delete(w.list, at, at+1)
	}
}

// wayTo finds or begins one.
func (n *Net) wayTo(to wire.Peer) *way {
	e, all := n.env, &n.ways
	all.list = slices.DeleteFunc(all.list, func(w way) bool { return e.Since(w.straightAt) > e.Epoch })
	if at := all.index(to.ID); at >= 0 {
		return &all.list[at]
	}
	all.list = append(slices.Delete(all.list, 0, max(len(all.list)+1-maxWays, 0)), way{Route: Direct(to), askedAt: e.Now, straightAt: e.Now})
	return &all.list[len(all.list)-1]
}

// Way is the route for the next packet to a router that should answer it.
func (n *Net) Way(to wire.Peer) Route {
	e := n.env
	if to.ID == e.ID || to.ID == 0 {
		return Direct(to)
	}
	w := n.wayTo(to)
	w.unanswered++
	switch {
	case w.straight < straightTries || e.Since(w.askedAt) < n.Timeout() || e.Since(w.straightAt) > e.Part(4):
	case w.Carried() && w.straight >= blockedAfter && w.unanswered <= 2:
		return w.Route
	case w.straightNext || n.Queued():
	case w.Carried() && e.Rand.IntN(w.unanswered) < 2: // ever more seldom the one that has worked
		w.straightNext = true
		return w.Route
	default:
		w.straightNext = true
		return Route{to, n.carrier(to.ID)}
	}
	w.straight, w.straightAt, w.straightNext = w.straight+1, e.Now, false
	return Direct(to)
}

// WayToNamed is Way for a router that the last message has named. Its sender most likely has a way, and takes every second packet.
func (n *Net) WayToNamed(to wire.Peer) Route {
	route := n.Way(to)
	if at, namer := n.ways.index(to.ID), n.ways.heard[0]; at >= 0 && n.ways.list[at].unanswered%2 == 0 && namer.ID != to.ID {
		return Route{to, namer}
	}
	return route
}

// LastHeard is the router from which the last message has come directly.
func (n *Net) LastHeard() Route { return Direct(n.ways.heard[0]) }

// carrier draws a third router. One that has just been heard surely hears this one, and may be the one that has named the other.
func (n *Net) carrier(to wire.ID) (via wire.Peer) {
	if via = n.ways.proven; via.Addr.Valid() && via.ID != to && n.env.Rand.IntN(2) == 0 {
		return via
	}
	if via = n.ways.heard[0]; via.ID == to {
		via = n.ways.heard[1]
	}
	if !via.Addr.Valid() || n.Quiet() > 0 && n.env.Rand.IntN(2) == 0 {
		via.ID = 0
		via.Addr, _ = n.Next()
	}
	return via
}
