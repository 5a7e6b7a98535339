package protocol

import (
	"tidepool.example/tidepool/internal/protocol/sampling"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A gateway may fail just after the end, before any canvass has crossed it, and the rest then see what the crash of its site would show.
// So routers that have lost links look for one while the mixers meet. Its links then tell their mixers, who refuse a count that lacks a site.

func (n *Node) stepGateways(p *pass) {
	e, c := &n.env, &p.circles
	if !e.Congested() && !e.Rationed() && !n.presence.Queued() {
		if len(n.overlay.lost) > 0 && !p.begun && !c.gateways.Begun() && e.Reached(e.Schedule.Meeting(p.epoch)) {
			n.seekGateways(p)
		}
		c.found = append(c.found, c.gateways.Step(&n.sampler)...)
	}
	if p.begun {
		n.callThrough(p, c.found, wire.Beyond)
		c.found = nil
	}
}

// seekGateways takes two lost links while the mesh answers, since any day's churn takes one.
// So it always does in a large mesh, where a crash takes one from so many. The routers of the smaller group lose most of theirs.
func (n *Node) seekGateways(p *pass) {
	answered, least := EpochID(n.memory.Epoch), 1
	if p.epoch > answered+sampling.GatewayPasses(n.size()) || n.size() <= 2*fewParted {
		n.overlay.lost = nil
		return
	}
	if answered == p.epoch-1 || n.sampler.SamplesMesh() {
		least = 2
	}
	p.circles.gateways.Begin(n.presence.Alive, n.overlay.lost.Since(n.env.Clock.Instant(n.env.Schedule.End(answered))), least)
}

// reachesForLink leaves out its own links, which answer it even from behind NAT.
func (n *Node) reachesForLink(from wire.Peer, m *wire.Probe) bool {
	if !m.Lost.Valid() || !n.presence.Linked(from.ID) {
		return false
	}
	for link := range n.presence.Links {
		if link.Addr == m.Lost {
			return false
		}
	}
	return n.sampler.Reaches(m.Lost)
}

// passOnAsGateway also tells the lost routers that have answered it. In a large mesh it may just have given up its only link to their group.
func (n *Node) passOnAsGateway(p *pass, m *wire.Canvass) {
	if p.circles.spokenBeyond < relayCopies {
		for lost := range n.sampler.Reached {
			n.env.GrantMore(1)
			n.env.Send(lost, m.On(wire.ToLink))
		}
	}
	n.passOnCall(&p.circles.spokenBeyond, m)
}
