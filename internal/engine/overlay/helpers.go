package overlay

import (
	"hash/crc32"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// mostAsked of the routers that are heard within the blur are asked for a way.
	mostAsked = 8
	// maxTrunks is one toward each end of a chain, and one for a second gateway. maxErrands is one for each router of a site.
	maxTrunks, maxErrands = 3, 64
	// maxOpened covers the sweeps that overlap at one keeper.
	maxOpened = 8
	// sweepPackets is what a whole ring sends if all its routers sweep at once. Up to 110 routers, each asks all, and in a ring that outnumbers its contacts none does.
	sweepPackets = 12_000
	// In a pass a router may send its share of sweepPackets to seek routes, or at least seeksPerPass. It saves up for some passes, and each route found earns more.
	seeksPerPass, seekingPasses, seeksPerRoute = 6, 4, 8
	// mostRepeated is the share of round trips that a loss of 30% costs.
	mostRepeated = 0.5
	// sweepReserve of the budget is left to the search.
	sweepReserve = 100
)

// helpers are the routers that may have a way to one that is silent.
type helpers struct {
	// heard are the last two from which a datagram has come, the latest first.
	heard [2]wire.Peer
	// asked have been heard, and asked for a way, while some router was silent.
	asked []helper
	// trunks have carried on a proven route, the latest first. Where few paths are left, most routes share them.
	trunks []helper
	// errands have come within the blur, the oldest first.
	errands []errand
	// opened are digests of the last cargoes that have come seeking.
	opened [maxOpened]uint32
	// sought is how many packets have lately sought a route in vain, as of soughtAt.
	sought   float64
	soughtAt time.Duration
	// The next sweep may come sweepIn after the last, at sweptAt. One was last called for at wantedAt.
	sweptAt, sweepIn, wantedAt time.Duration
}

type helper struct {
	wire.Peer
	at time.Duration
}

// errand is a Carry that seeks, as it has come to its last carrier.
type errand struct {
	behind []wire.Peer
	target wire.Peer
	pass   wire.Pass
	cargo  []byte
	at     time.Duration
	// waits is set while there is no trunk to hand it to.
	waits bool
}

// LastHeard is the router from which the last datagram has come.
func (n *Net) LastHeard() Route { return Direct(n.helpers.heard[0]) }

// clear reports whether the router's other paths answer at once. Loss and overload look like blocked paths, and more packets only add to them (invariant 9).
func (n *Net) clear() bool { return n.ways.repeated < mostRepeated && !n.Queued() }

// affordSeek pays for a packet that seeks a route. Replies earn none of those, since a router that is dead or overloaded is silent on every route.
func (n *Net) affordSeek() bool {
	e, h := n.env, &n.helpers
	perPass := float64(max(sweepPackets/max(int(n.size), n.Known(), 1), seeksPerPass))
	h.sought, h.soughtAt = max(h.sought-perPass*float64(e.Since(h.soughtAt))/float64(e.Period), 0), e.Now
	if h.sought >= seekingPasses*perPass || n.Congested() {
		return false
	}
	h.sought++
	return true
}

// noteHelper asks a router that has just been heard for a way to one that is long silent. It may be the only one that reaches both.
func (n *Net) noteHelper(p wire.Peer) {
	e, h := n.env, &n.helpers
	if p.ID != h.heard[0].ID {
		h.heard[1] = h.heard[0]
	}
	h.heard[0] = p
	h.asked = slices.DeleteFunc(h.asked, func(a helper) bool { return e.Since(a.at) > e.Blur() })
	if !n.clear() || len(h.asked) >= mostAsked || slices.ContainsFunc(h.asked, func(a helper) bool { return a.ID == p.ID }) {
		return
	}
	var sought []wire.Peer
	for i := range n.ways.list {
		if w := &n.ways.list[i]; w.ID != p.ID && e.Since(w.usedAt) < e.Blur()/2 && n.silent(w) {
			sought = append(sought, w.Peer)
		}
	}
	if len(sought) > 0 && n.affordSeek() {
		h.asked = append(h.asked, helper{p, e.Now})
		n.dispatch(Through(sought[e.Rand.IntN(len(sought))], p).seeking(), e.Current(), nil)
	}
}

// Sweep sends a message by way of many contacts at once, if the last have gone unanswered. It does so ever more seldom.
// A router that is left with one path has to find it within the window (invariant 1).
func (n *Net) Sweep(to wire.Peer, p wire.Pass, m wire.Message) {
	e, h, vain := n.env, &n.helpers, 0
	for _, w := range n.ways.list {
		if e.Since(w.usedAt) < e.Blur() {
			vain += w.unanswered
		}
	}
	if to.ID == e.ID || vain < 2*n.ways.patience() || !n.clear() || n.Largest == 0 || n.Largest > maxContacts {
		return
	}
	if e.Since(h.wantedAt) > e.Part(4) {
		h.sweptAt, h.sweepIn = env.LongAgo, n.Timeout()
	}
	if h.wantedAt = e.Now; e.Since(h.sweptAt) < h.sweepIn {
		return
	}
	h.sweptAt, h.sweepIn = e.Now, min(2*h.sweepIn, e.Epoch)
	defer func(was int) { n.unanswered = was }(n.unanswered) // they all leave at once, so they show no long silence of the line
	for range min(n.Known(), sweepPackets/int(n.Largest)) {
		if addr, _ := n.NextOfAll(); addr != to.Addr && n.Spend(sweepReserve) {
			n.Send(Through(to, wire.Peer{Addr: addr}).seeking(), p, m)
		}
	}
}

// carrier draws a third router: a trunk, one that has just been heard, or any contact.
func (n *Net) carrier(to wire.ID) (via wire.Peer) {
	e, h := n.env, &n.helpers
	if trunk, ok := n.trunkFor(to, nil); ok && e.Rand.IntN(4) != 0 {
		return trunk
	}
	if len(h.asked) > 0 {
		via = h.asked[e.Rand.IntN(len(h.asked))].Peer
	} else if via = h.heard[0]; via.ID == to {
		via = h.heard[1]
	}
	if !via.Addr.Valid() || via.ID == to || len(h.asked) == 0 && e.Rand.IntN(2) == 0 {
		via.ID = 0
		via.Addr, _ = n.Next()
	}
	return via
}

// trunkFor draws a carrier that is not yet behind a Carry: the first of this router's own route, or else most likely the latest trunk.
func (n *Net) trunkFor(target wire.ID, behind []wire.Peer) (next wire.Peer, ok bool) {
	fresh := func(p wire.Peer) bool {
		return p.ID != target && !slices.ContainsFunc(behind, func(had wire.Peer) bool { return had.ID == p.ID })
	}
	if w := n.ways.find(target); w != nil && w.Carried() && !n.silent(w) && fresh(w.carriers()[0]) {
		return w.carriers()[0], true
	}
	for _, t := range n.helpers.trunks {
		if fresh(t.Peer) && n.env.Since(t.at) < 2*n.env.Period && (!ok || n.env.Rand.IntN(3) == 0) {
			next, ok = t.Peer, true
		}
	}
	return next, ok
}

// noteTrunk makes a carrier the first trunk, and hands on the errands that have waited for one.
func (n *Net) noteTrunk(p wire.Peer) {
	e, h := n.env, &n.helpers
	others := slices.DeleteFunc(h.trunks, func(t helper) bool { return t.ID == p.ID })
	h.trunks = slices.Insert(others[:min(len(others), maxTrunks-1)], 0, helper{p, e.Now})
	for i := range h.errands {
		if job := &h.errands[i]; job.waits && e.Since(job.at) < e.Blur() {
			n.handOn(job)
		}
	}
}

// earlier is an errand of the same origin and target that has only just come. So a sweep costs each router one, however its copies travel.
func (n *Net) earlier(job errand) *errand {
	for i := range n.helpers.errands {
		if old := &n.helpers.errands[i]; old.behind[0].ID == job.behind[0].ID && old.target.ID == job.target.ID && n.env.Since(old.at) < n.Timeout() {
			return old
		}
	}
	return nil
}

func (n *Net) takeErrand(job errand) {
	h := &n.helpers
	if n.handOn(&job); len(job.cargo) > wire.MaxPayload {
		job.cargo = nil
	}
	h.errands = slices.DeleteFunc(h.errands, func(old errand) bool { return n.env.Since(old.at) >= n.env.Blur() })
	h.errands = append(slices.Delete(h.errands, 0, max(len(h.errands)+1-maxErrands, 0)), job)
}

// handOn gives an errand to at most one more carrier, so that it never spreads.
func (n *Net) handOn(job *errand) {
	if len(job.behind) == wire.MaxCarriers {
		return
	}
	next, ok := n.trunkFor(job.target.ID, job.behind)
	if job.waits = !ok; ok && n.clear() && n.Afford() {
		n.Send(Direct(next), job.pass, &wire.Carry{Seeks: true, Behind: job.behind, Ahead: []wire.Peer{job.target}, Cargo: job.cargo})
	}
}

// isCopy reports whether a cargo has just come by another carrier. One that is sent again later is none.
func (n *Net) isCopy(origin wire.ID, cargo []byte) bool {
	opened, digest := n.helpers.opened[:], crc32.Update(uint32(origin)+uint32(2*n.env.Now/n.env.Blur()), crc32.IEEETable, cargo)
	if len(cargo) == 0 || slices.Contains(opened, digest) {
		return true
	}
	copy(opened[1:], opened)
	opened[0] = digest
	return false
}
