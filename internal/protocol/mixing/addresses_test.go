package mixing_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// multihomed is the host of a router with an address in each of several networks. It sends from the one in the receiver's.
type multihomed struct{ *router }

func (m multihomed) Send(to netip.AddrPort, _ wire.NodeID, payload []byte) {
	w, payload := m.world, bytes.Clone(payload)
	w.after(w.Latency, func() {
		r := w.routerAt(to)
		r.call(func() { r.node.Receive(w.now, netip.AddrPortFrom(to.Addr(), m.addr().Port()), m.id(), payload) })
	})
}

func TestARouterWithSeveralAddressesIsOneExecutor(t *testing.T) {
	t.Parallel()
	var seeds []netip.AddrPort
	for _, addr := range []string{"192.0.2.1:1", "[fd00::1]:1", "[2001:db8::1]:1"} {
		seeds = append(seeds, netip.MustParseAddrPort(addr))
	}
	answered, due, revisions := 0, 0, []*mesh.Revision{questions(), revised(t, firstEpoch, 1, 300)}
	for seed := range uint64(35) {
		w := unstarted(setting{Seed: seed, Routers: 2 + int(seed%7), Turn: 1, Latency: 20 * time.Millisecond})
		for _, r := range w.routers {
			cfg := protocol.Config{ID: r.id(), Epoch: epoch, Turn: w.Turn, Revisions: revisions, Record: r.record(), Seeds: seeds[:min(r.index, 1)*len(seeds)]}
			r.node, r.dead = protocol.New(cfg, multihomed{r}, 0), false
			r.call(func() {})
		}
		w.runUntil(passStart)
		for _, r := range w.routers {
			executors, distinct := r.node.Role().Executors, map[*router]bool{}
			for _, addr := range executors {
				distinct[w.routerAt(addr)] = true
			}
			if len(distinct) < len(executors) {
				t.Fatalf("seed %d: %v has the executors %v", seed, r, executors)
			}
		}
		answered, due = answered+w.finish(t, 0, w.Routers), due+w.Routers
	}
	atLeast(t, 1, answered, due)
}
