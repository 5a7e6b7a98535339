package overlay

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// After so many packets in vain, every second one goes by a carrier. The rest still go straight, which gets through more often where loss is general.
	straightTries = 2
	// maxWays is above the fellows and partners that a keeper among 4 million waits for at once.
	maxWays = 48
)

// ways are the routers that have not been heard directly since they were last sent to.
// NAT, a firewall or a gateway may part two routers that both reach a third, so no silence is that of one path alone.
type ways struct {
	list []way
	// heard are the last two routers that have been heard directly, the latest first.
	heard [2]wire.Peer
}

type way struct {
	// Route has the carrier that has last brought anything from the router.
	Route
	// unanswered counts the packets that have left since then, the first at askedAt.
	unanswered int
	askedAt    time.Duration
	// straightAt is when the direct path was last tried.
	straightAt time.Duration
}

func (w *ways) index(id wire.ID) int {
	return slices.IndexFunc(w.list, func(way way) bool { return way.ID == id })
}

// note takes the route by which a message has come.
func (w *ways) note(from Route) {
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
	default:
		w.list = slices.Delete(w.list, at, at+1)
	}
}

// Way is the route for the next packet to a router that should answer it.
func (n *Net) Way(to wire.Peer) Route {
	e, all := n.env, &n.ways
	if to.ID == e.ID || to.ID == 0 {
		return Direct(to)
	}
	all.list = slices.DeleteFunc(all.list, func(w way) bool { return e.Since(w.straightAt) > e.Epoch })
	at := all.index(to.ID)
	if at < 0 {
		all.list = append(slices.Delete(all.list, 0, max(len(all.list)+1-maxWays, 0)), way{Route: Direct(to)})
		at = len(all.list) - 1
	}
	w := &all.list[at]
	if w.unanswered++; w.unanswered == 1 {
		w.askedAt = e.Now
	}
	overdue := w.unanswered > straightTries && e.Since(w.askedAt) >= n.Timeout()
	switch {
	case w.Carried() && e.Since(w.straightAt) < e.Part(4) && (!overdue || w.unanswered%4 == 1):
		return w.Route
	case overdue && w.unanswered%2 == 1 && !n.Queued():
		return Route{to, n.carrier(to.ID)}
	}
	w.straightAt = e.Now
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

// carrier draws a third router. One that has just been heard surely hears this one, and may be the one that has named the other.
func (n *Net) carrier(to wire.ID) (via wire.Peer) {
	if via = n.ways.heard[0]; via.ID == to {
		via = n.ways.heard[1]
	}
	if !via.Addr.Valid() || n.Quiet() > 0 && n.env.Rand.IntN(2) == 0 {
		via.ID = 0
		via.Addr, _ = n.Next()
	}
	return via
}
