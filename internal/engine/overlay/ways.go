package overlay

import (
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// maxWays is above the fellows and partners that a keeper among 4 million waits for at once.
	maxWays = 64
	// A silence is taken for a blocked path once loss would explain it only so often. That takes from 2 packets to mostPatience.
	falseAlarm, mostPatience = 0.001, 16
	// firstGuess is the share of round trips that a loss of 10% costs.
	firstGuess = 0.19
)

// ways are the routers that have not been heard since they were last sent to, and those that need carriers.
// NAT, a firewall or a gateway may part two routers that both reach a third, so no silence is that of one path alone.
type ways struct {
	list []way
	// repeated is the share of recent replies that came straight, but only after a repeat.
	repeated float64
	// last is the route of the last message.
	last Route
}

type way struct {
	// Route only has carriers once a round trip has proved them.
	Route
	// unanswered counts the packets that have left since any has come, the first at askedAt. The last of all left at usedAt.
	unanswered      int
	askedAt, usedAt time.Duration
	// A shorter route is next tried shortenIn after the last, at shortenedAt.
	shortenedAt, shortenIn time.Duration
}

func (w *ways) find(id wire.ID) *way {
	if at := slices.IndexFunc(w.list, func(way way) bool { return way.ID == id }); at >= 0 {
		return &w.list[at]
	}
	return nil
}

// wayTo finds or begins one.
func (n *Net) wayTo(to wire.Peer) *way {
	e, all := n.env, &n.ways
	all.list = slices.DeleteFunc(all.list, func(w way) bool { return e.Since(w.usedAt) > e.Epoch })
	if w := all.find(to.ID); w != nil {
		return w
	}
	all.list = append(slices.Delete(all.list, 0, max(len(all.list)+1-maxWays, 0)), way{Route: Direct(to), usedAt: e.Now})
	return &all.list[len(all.list)-1]
}

// patience is the number of packets that go unanswered only by a false alarm.
func (w *ways) patience() int {
	return int(min(max(math.Log(falseAlarm)/math.Log(min(w.repeated, 0.9)), 2), mostPatience))
}

func (n *Net) overdue(w *way, packets int) bool {
	return w.unanswered >= packets && n.env.Since(w.askedAt) >= n.Timeout()
}

func (n *Net) silent(w *way) bool { return n.overdue(w, n.ways.patience()+2) }

// prove takes a route by which a message has come, after another has gone that way. It replaces one that is silent or no shorter.
// Where the straight path works only one way, the router that is not heard finds carriers, and so the other keeps them too.
func (n *Net) prove(r Route) {
	all := &n.ways
	switch w := all.find(r.ID); {
	case w == nil:
	case r.Carried():
		if w.Carried() && len(r.carriers()) <= len(w.carriers()) || n.overdue(w, 1) {
			if w.Route != r {
				n.helpers.sought = max(n.helpers.sought-seeksPerRoute, 0)
			}
			w.Route = r
		}
		if w.Carried() {
			w.unanswered = 0
		}
		if w.shortenIn > n.env.Blur() { // only a blocked path fails that often while carriers get through
			all.repeated *= 7.0 / 8
		}
	default:
		if all.repeated *= 7.0 / 8; w.Carried() || n.overdue(w, 2) || n.env.Since(n.helpers.sweptAt) < n.env.Blur() {
			all.repeated += 1.0 / 8
		}
		all.list = slices.DeleteFunc(all.list, func(w way) bool { return w.ID == r.ID })
	}
}

// Way is the route for the next packet to a router that should answer it.
// While that is silent, every second packet seeks a new route, or goes straight in place of a proven one.
func (n *Net) Way(to wire.Peer) Route {
	e := n.env
	if to.ID == e.ID || to.ID == 0 {
		return Direct(to)
	}
	w := n.wayTo(to)
	silent := n.silent(w)
	if w.unanswered++; w.unanswered == 1 {
		w.askedAt = e.Now
	}
	if w.usedAt = e.Now; !w.Carried() {
		w.Peer = to
	}
	switch {
	case !silent || w.unanswered%2 == 0:
		n.shorten(w, to)
		return w.Route
	case n.Queued() || w.Carried() && w.unanswered%4 == 3:
		return Direct(to)
	}
	if via := n.carrier(to.ID); via.Addr.Valid() && n.affordSeek() {
		return Through(to, via).seeking()
	}
	return Direct(to)
}

// shorten tries a route without one of its carriers, ever more seldom. Each one adds bytes and loss.
func (n *Net) shorten(w *way, to wire.Peer) {
	e, via := n.env, w.carriers()
	if len(via) == 0 || e.Since(w.shortenedAt) < w.shortenIn || !n.Afford() {
		return
	}
	w.shortenedAt, w.shortenIn = e.Now, min(2*w.shortenIn+n.Timeout(), e.Part(4))
	at := e.Rand.IntN(len(via))
	n.dispatch(Through(to, slices.Delete(via, at, at+1)...).seeking(), e.Current(), nil)
}

// WayToNamed is Way for a router that the last message has named. Its sender most likely has a way, and takes every second packet.
func (n *Net) WayToNamed(to wire.Peer) Route {
	route, namer := n.Way(to), n.ways.last
	if w := n.ways.find(to.ID); w != nil && w.unanswered%2 == 0 && namer.ID != to.ID && (!w.Carried() || n.silent(w)) && n.affordSeek() {
		return Through(to, append(namer.carriers(), namer.Peer)...).seeking()
	}
	return route
}
