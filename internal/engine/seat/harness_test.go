package seat

import (
	"bytes"
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

// firstPass is the one that has just closed when a harness begins.
const firstPass = 450_000_000

var schedule = env.NewSchedule(mesh.Schedule{Epoch: 48 * time.Second, Step: 4 * time.Second})

// harness holds some seats, and the packets between them, which a test delivers or drops one by one.
type harness struct {
	routers []*router
	packets []packet
}

type packet struct {
	from, to *router
	payload  []byte
}

// router is all that a Seat has around it.
type router struct {
	*Seat
	harness  *harness
	peer     wire.Peer
	dropped  []byte
	resigned bool
}

func newHarness(ids ...wire.ID) *harness {
	b := &harness{}
	for i, id := range ids {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{240, 0, 0, byte(1 + i)}), 7000)
		r, e := &router{harness: b, peer: wire.Peer{ID: id, Addr: shared.AddressOf(addr)}}, env.New(id, schedule)
		e.Now, e.Mesh = time.Second, schedule.Closes(firstPass)
		r.Seat = New(&e, overlay.New(&e, r), r)
		b.routers = append(b.routers, r)
	}
	return b
}

// config lists some of the harness's routers as keepers.
func (b *harness) config(path wire.Path, keepers ...int) wire.Config {
	c := wire.Config{Path: path, From: firstPass - 10, Line: uint32(1 + keepers[0])}
	for _, i := range keepers {
		c.Keepers = append(c.Keepers, wire.Keeper{ID: b.routers[i].peer.ID, Addr: b.routers[i].peer.Addr})
	}
	return c
}

// seat gives a Config to its keepers.
func (b *harness) seat(c wire.Config) {
	for _, r := range b.routers {
		if c.Has(r.peer.ID) {
			r.settle(wire.Home{Current: c})
		}
	}
}

// take removes a packet from those under way.
func (b *harness) take(i int) packet {
	p := b.packets[i]
	b.packets = append(b.packets[:i:i], b.packets[i+1:]...)
	return p
}

func (p packet) deliver() {
	p.to.net.Hear(p.from.peer)
	d, _ := p.to.net.Receive(p.from.peer.Addr.AddrPort(), p.from.peer.ID, p.payload)
	switch m := d.Message.(type) {
	case *wire.Renewal:
		p.to.OnRenewal(d.From, d.Pass, m)
		p.to.stepRenewal()
	case *wire.Find:
		p.to.OnFind(d.From, m)
	case *wire.Directions:
		p.to.OnDirections(d.From, m)
	}
}

func (b *harness) wait(d time.Duration) {
	for _, r := range b.routers {
		r.env.Now, r.env.Mesh = r.env.Now+d, r.env.Mesh.Add(d)
	}
}

func (r *router) Send(to netip.AddrPort, _ wire.ID, payload []byte) {
	for _, other := range r.harness.routers {
		if other.peer.Addr.AddrPort() == to {
			r.harness.packets = append(r.harness.packets, packet{r, other, bytes.Clone(payload)})
		}
	}
}

func (*router) Ring() wire.Ring {
	return wire.Ring{Pass: firstPass - 1, Size: 9, History: wire.History{Shape: 1, Name: 1, Run: firstPass - 10}}
}
func (*router) Questions() wire.Questions { return wire.Questions{} }
func (*router) Synced() bool              { return true }
func (*router) Probe(wire.Address)        {}
func (*router) Founding()                 {}
func (*router) Moved(wire.Ring)           {}
func (r *router) Resigned()               { r.resigned = true }
func (r *router) Dropped(bit byte)        { r.dropped = append(r.dropped, bit) }
