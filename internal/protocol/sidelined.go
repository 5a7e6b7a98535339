package protocol

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// While a router searches for its last path to the mesh, it asks in vain and may follow another winner, as it would in a cut.
// So one that has lately been in trouble looks for an outlet in each pass, whose links tell their mixers not to take the missing for gone.

// After sidelinedPasses the search is in no history, and a router that still reaches few is counted or doubted like any other.
const sidelinedPasses = 4

// stepOutlets takes the first look while the mixers meet. The outlet may fail E/30 after the end, and those behind it must be counted all the same.
func (n *Node) stepOutlets(p *pass) {
	n.stepGateways(p)
	if p.begun {
		p.outlets.Begin()
		defer n.callOutlets(p)
	} else if p.outlets.Looked() || !n.env.Reached(n.env.Schedule.Meeting(p.epoch)) {
		return
	}
	if p.outlets.Done() || n.env.Mesh() >= n.env.Schedule.Closing(p.epoch) || n.env.Congested() || n.env.Rationed() || n.presence.Queued() {
		return
	}
	if !p.outlets.UnderWay() && !n.mayBeSidelined(p.epoch) {
		return
	}
	for _, outlet := range p.outlets.Step(&n.sampler) {
		if n.presence.Reachable >= 2*n.sampler.Live() { // or it has never reached many more
			n.useOutlet(p, outlet)
		}
	}
}

// mayBeSidelined is false for a router that never reached a third of the mesh. Where most are behind NAT, every hub would pass for an outlet.
// A lossy line would pass no trial, and the few replies to its sweep would weaken the proof that it is poor.
func (n *Node) mayBeSidelined(e EpochID) bool {
	return n.sampler.HoldsMesh() && 3*n.presence.Reachable > n.size() && !n.presence.Lossy() && (!n.presence.Untroubled(e) || n.presence.Lacking()) && n.sampler.Hemmed(n.presence.LatelyChangedWinner())
}

func (n *Node) useOutlet(p *pass, outlet wire.Peer) {
	n.presence.KeepInstead(outlet.ID)
	if n.overlay.sidelined = max(n.overlay.sidelined, 1); n.overlay.sidelined <= sidelinedPasses {
		p.circles.outlets = append(p.circles.outlets, outlet.Addr)
	}
}

func (n *Node) callOutlets(p *pass) {
	n.callThrough(p, p.circles.outlets, wire.Sidelined)
	p.circles.outlets = nil
}

// callThrough has some peers tell their links.
func (n *Node) callThrough(p *pass, peers []wire.Address, who wire.Circle) {
	for _, peer := range slices.Repeat(peers, relayCopies) {
		n.env.GrantMore(1)
		n.env.Send(peer, n.presence.Call(p.epoch, 0, who).On(wire.ToRouter))
	}
}

// passOnCall goes by way of the links, since the router's own mixer may be in the site.
func (n *Node) passOnCall(spoken *uint8, m *wire.Canvass) {
	if *spoken < relayCopies {
		*spoken++
		n.presence.Canvass(m)
	}
}

func (n *Node) seeksOutlets() bool {
	return n.passes[0].outlets.UnderWay() || n.passes[1].outlets.UnderWay()
}

// reviewSidelined is called for each pass. A sidelined router takes no turn: it would find too few other mixers, and draw its neighbours' records away from them.
func (n *Node) reviewSidelined() {
	if o := &n.overlay; o.sidelined > 0 && 2*n.sampler.Live() < min(n.sampler.Count(), n.size()-1) {
		o.sidelined = min(o.sidelined, sidelinedPasses) + 1
	} else {
		o.sidelined = 0
	}
}
