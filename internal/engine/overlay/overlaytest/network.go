// Package overlaytest joins a few routers by a network in memory, so that one room of the engine can be tested without the others.
package overlaytest

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

// FirstPass is the one that opens as a Network begins.
const FirstPass wire.Pass = 450_000_000

// Schedule has epochs of 48 s, and a pass every 4 s.
var Schedule = env.NewSchedule(mesh.Schedule{Epoch: 48 * time.Second, Step: 4 * time.Second})

// A packet takes from delay to twice that. Time goes in ticks.
const delay, tick = 20 * time.Millisecond, 5 * time.Millisecond

// Network is the same for the same seed.
type Network struct {
	// Loss is the share of packets that are lost. So are those for which Drop, unless it is nil, returns true.
	Loss float64
	Drop func(from, to *Router, payload []byte) bool
	// Bytes counts the payloads that have been sent.
	Bytes int
	Rand  *rand.Rand

	now     time.Duration
	routers []*Router
	flying  []packet
}

// Router is one end. Step and Handle may be nil.
type Router struct {
	wire.Peer
	Env *env.Env
	Net *overlay.Net
	// Step is called after every message, and when the Env has asked to be woken.
	Step   func()
	Handle func(overlay.Delivery)

	network *Network
}

type packet struct {
	at       time.Duration
	from, to *Router
	payload  []byte
}

// New makes a network without routers.
func New(seed uint64) *Network { return &Network{Rand: rand.New(rand.NewPCG(seed, 0))} }

// Add starts a router.
func (n *Network) Add(id wire.ID) *Router {
	e := env.New(id, Schedule)
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1+len(n.routers)))
	r := &Router{Peer: wire.Peer{ID: id, Addr: shared.AddressOf(addr)}, Env: &e, network: n}
	e.Now, e.Mesh, e.Wake = n.now, n.Mesh(), n.now
	r.Net = overlay.New(r.Env, r)
	n.routers = append(n.routers, r)
	return r
}

// Mesh is the time of every router.
func (n *Network) Mesh() meshtime.Time { return Schedule.Opens(FirstPass).Add(n.now) }

// Send implements overlay.Sender.
func (r *Router) Send(to netip.AddrPort, _ wire.ID, payload []byte) {
	n := r.network
	n.Bytes += len(payload)
	at := slices.IndexFunc(n.routers, func(other *Router) bool { return other.Addr.AddrPort() == to })
	if at < 0 || n.Drop != nil && n.Drop(r, n.routers[at], payload) || n.Rand.Float64() < n.Loss {
		return
	}
	n.flying = append(n.flying, packet{n.now + delay + time.Duration(n.Rand.Int64N(int64(delay))), r, n.routers[at], bytes.Clone(payload)})
}

// Run lets some time pass.
func (n *Network) Run(d time.Duration) { n.RunUntil(n.Mesh().Add(d)) }

// RunUntil lets time pass up to a moment.
func (n *Network) RunUntil(t meshtime.Time) {
	for n.Mesh() < t {
		n.now += tick
		for _, r := range n.routers {
			r.Env.Now, r.Env.Mesh = n.now, n.Mesh()
		}
		flying := n.flying
		n.flying = nil
		for _, p := range flying {
			if p.at > n.now {
				n.flying = append(n.flying, p)
			} else {
				p.to.receive(p)
			}
		}
		for _, r := range n.routers {
			if r.Env.Wake <= n.now {
				r.Wake()
			}
		}
	}
}

func (r *Router) receive(p packet) {
	r.Net.Hear(p.from.Peer)
	if d, ok := r.Net.Receive(p.from.Addr.AddrPort(), p.from.ID, p.payload); ok && r.Handle != nil {
		r.Handle(d)
	}
	r.Wake()
}

// Wake runs Step. A test calls it after it has changed what the router waits for.
func (r *Router) Wake() {
	if r.Env.Wake = env.Never; r.Step != nil {
		r.Step()
	}
}
