package sim

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// In a LAN one router is the gateway of the others, and masquerades for them as Linux does: it tracks each flow,
// and gives it a public port that no other has towards the same peer. So which router an address leads to depends
// on who sends. A gateway goes on forwarding while its own process is down.

// Flows that do not get the gateway's own port draw one of these.
const firstFlowPort, flowPorts = 32768, 28232

// lan is the state of one gateway's NAT.
type lan struct {
	scenario.LAN
	routers []Host // the gateway first
	life    time.Duration
	rng     scenario.Stream
	// Each flow is under its router in outward, and under its public port in inward.
	outward, inward map[flowKey]*flow
	// latest has the last flow that was given each drawn port, which is where a hairpin leads.
	latest map[uint16]*flow
	// dialed is the address at which each router last reached the gateway, and which that then answers from.
	dialed map[*Host]netip.AddrPort
}

type flowKey struct {
	inside int32
	peer   netip.AddrPort
}

type flow struct {
	router *Host
	port   uint16
	usedAt time.Duration
}

// joinLAN must be called in the order of the nodes.
func (w *world) joinLAN(h *Host, line scenario.Line) {
	switch {
	case line.Inner(int(h.index)):
		h.lan = w.hosts[line.Uplink.First].lan
	case line.LAN.Masquerade:
		w.homes = true
		h.lan = &lan{
			LAN: line.LAN, routers: w.hosts[h.index:min(int(line.Uplink.End), len(w.hosts))],
			life: w.links.MappingTime(), rng: scenario.NewStream(w.plan.File.Seed, 1<<61+uint64(h.index)),
			outward: map[flowKey]*flow{}, inward: map[flowKey]*flow{}, latest: map[uint16]*flow{}, dialed: map[*Host]netip.AddrPort{},
		}
	}
}

func (l *lan) gateway() *Host { return &l.routers[0] }

func (h *Host) inner() bool { return h.lan != nil && h.lan.gateway() != h }

func (w *world) shareLAN(a, b int) bool {
	return w.hosts[a].lan != nil && w.hosts[a].lan == w.hosts[b].lan
}

func (l *lan) private(h *Host) netip.AddrPort {
	ip := [4]byte{172, 16 | byte(h.index>>16)&15, byte(h.index >> 8), byte(h.index)}
	if l.NumberedAlike {
		ip = [4]byte{192, 168, 1, byte(1 + h.index - l.gateway().index)}
	}
	if h.inner() {
		return netip.AddrPortFrom(netip.AddrFrom4(ip), h.port)
	}
	return netip.AddrPortFrom(netip.AddrFrom4(ip), firstPort)
}

// listeningPort is the same for all routers of a LAN. Here a new port stands for a new address, so it changes with that.
func (h *Host) listeningPort() uint16 {
	if h.lan != nil {
		return h.lan.gateway().port
	}
	return h.port
}

// allSeeds adds the gateway to those of a router that is behind one.
func (h *Host) allSeeds() []netip.AddrPort {
	if !h.inner() || len(h.seeds) == 0 {
		return h.seeds
	}
	return append(slices.Clip(h.seeds), h.lan.private(h.lan.gateway()))
}

// forgetFlows follows a change of address. That of a gateway is the whole LAN's.
func (h *Host) forgetFlows() {
	if l := h.lan; l != nil {
		lost := func(_ flowKey, f *flow) bool { return f.router == h || !h.inner() }
		maps.DeleteFunc(l.outward, lost)
		maps.DeleteFunc(l.inward, lost)
	}
}

// way is where a packet gets to, and where it seems to come from.
type way struct {
	target int32
	source netip.AddrPort
	// admitted is set if a LAN has let it in, so that the target's own NAT has no say.
	admitted bool
}

// route is false for a packet that gets to nobody.
func (h *Host) route(to netip.AddrPort) (way, bool) {
	index, public := h.shard.nodeAt(to)
	if l := h.lan; l != nil && (!public || index == l.gateway().index) {
		if target, source := l.routeWithin(h, to); target != nil {
			return way{target.index, source, true}, true
		}
		return way{}, false
	}
	if !public {
		return way{}, false
	}
	w := way{target: index, source: addressOf(h.index, h.portFor(index))}
	if h.lan != nil {
		w.source = h.lan.translate(h, to, h.lan.KeepsPort || !h.inner())
	}
	if !h.shard.hasLANs {
		return w, true // without a look at the other end, which would miss the cache
	}
	if owner := &h.shard.hosts[index]; owner.lan != nil {
		if owner.inner() {
			return way{}, false
		}
		w.target, w.admitted = owner.lan.receiverOf(h, w.source, to.Port())
	}
	return w, true
}

// routeWithin is for a packet to a private address, or to the LAN's own public one.
func (l *lan) routeWithin(from *Host, to netip.AddrPort) (target *Host, source netip.AddrPort) {
	if to == l.gateway().address() {
		target = l.gateway()
	}
	for i := range l.routers {
		if l.private(&l.routers[i]) == to {
			target = &l.routers[i]
		}
	}
	switch {
	case target == from:
		return target, to
	case target == l.gateway():
		l.dialed[from] = to
	case from == l.gateway() && l.dialed[target].IsValid():
		return target, l.dialed[target]
	case l.Hairpin && to.Addr() == l.gateway().address().Addr() && l.alive(l.latest[to.Port()]):
		return l.latest[to.Port()].router, l.translate(from, l.gateway().address(), false) // one port for all neighbours
	}
	return target, l.private(from)
}

func (l *lan) alive(f *flow) bool { return f != nil && l.gateway().shard.now-f.usedAt <= l.life }

// translate is the public address of a router towards a peer.
func (l *lan) translate(h *Host, peer netip.AddrPort, keepPort bool) netip.AddrPort {
	f := l.outward[flowKey{h.index, peer}]
	if !l.alive(f) {
		f = &flow{router: h, port: l.gateway().port}
		for ; !keepPort || l.alive(l.inward[flowKey{int32(f.port), peer}]); keepPort = true {
			f.port = uint16(firstFlowPort + l.rng.Below(flowPorts))
		}
		l.outward[flowKey{h.index, peer}], l.inward[flowKey{int32(f.port), peer}], l.latest[f.port] = f, f, f
	}
	f.usedAt = h.shard.now
	return addressOf(l.gateway().index, f.port)
}

// receiverOf finds the router for a packet from outside. One that belongs to no flow is the gateway's, and begins one.
func (l *lan) receiverOf(sender *Host, source netip.AddrPort, port uint16) (target int32, admitted bool) {
	g := l.gateway()
	if f := l.inward[flowKey{int32(port), source}]; l.alive(f) {
		f.usedAt = g.shard.now
		return f.router.index, f.router != g || port != g.port
	}
	if port == g.port && g.shard.links.LetsIn(&g.gate, g.shard.now, int(sender.index)) {
		l.translate(g, source, true)
	}
	return g.index, false
}

// leadsTo reports whether a router behind the gateway has a flow open to a sender outside, at the address that the sender has now.
func (l *lan) leadsTo(h, sender *Host) bool {
	for key, f := range l.outward {
		if f.router != h || !l.alive(f) {
			continue
		}
		source := addressOf(sender.index, sender.portFor(l.gateway().index))
		if theirs := sender.lan; theirs != nil {
			source = theirs.gateway().address()
			if back := theirs.outward[flowKey{sender.index, addressOf(l.gateway().index, f.port)}]; theirs.alive(back) {
				source = addressOf(theirs.gateway().index, back.port)
			} else if sender.inner() {
				continue
			}
		}
		if key.peer == source {
			return true
		}
	}
	return false
}
