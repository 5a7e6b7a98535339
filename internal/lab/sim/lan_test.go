package sim

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

const nobody = -1

// homes is three LANs, whose gateways are the nodes 0, 3 and 6.
type homes struct {
	*world
	t *testing.T
}

func threeHomes(t *testing.T, kind scenario.LAN) homes {
	t.Helper()
	f := load(t, "tiny-3")
	kind.Masquerade = true
	f.Nodes, f.Lines = 9, scenario.Lines{MappingSeconds: 30, Uplinks: []scenario.UplinkClass{{Share: 1, Routers: 3, LAN: kind}}}
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	return homes{newWorld(plan, nil, Options{}), t}
}

// send returns the address that the packet seems to come from.
func (h homes) send(from int, to netip.AddrPort, want int32) netip.AddrPort {
	h.t.Helper()
	way, ok := h.hosts[from].route(to)
	if !ok || !way.admitted && to.Port() != h.hosts[way.target].port {
		way.target = nobody
	}
	if way.target != want {
		h.t.Errorf("from %d, %v leads to %d, want %d", from, to, way.target, want)
	}
	return way.source
}

func TestAKeptPortIsTheFirstSendersUntilItsFlowEnds(t *testing.T) {
	h := threeHomes(t, scenario.LAN{KeepsPort: true})
	shared, peer := h.hosts[3].address(), h.hosts[0].address()
	h.send(4, peer, 0)
	h.send(0, shared, 4)
	h.send(6, shared, 3)
	h.send(0, h.send(3, peer, 0), 3)
	h.send(0, h.send(5, peer, 0), 5)
	h.shards[0].now += 31 * time.Second
	h.send(0, shared, 3)
}

func TestADrawnPortIsOpenToOnePeer(t *testing.T) {
	for hairpin, fromInside := range map[bool]int32{false: nobody, true: 4} {
		h := threeHomes(t, scenario.LAN{Hairpin: hairpin})
		public := h.send(4, h.hosts[0].address(), 0)
		h.send(0, h.hosts[3].address(), 3)
		h.send(0, public, 4)
		h.send(6, public, nobody)
		if source := h.send(5, public, fromInside); hairpin {
			h.send(4, source, 5)
		}
	}
}

func TestAPrivateAddressLeadsIntoTheSendersOwnLAN(t *testing.T) {
	for alike, elsewhere := range map[bool]int32{false: nobody, true: 7} {
		h := threeHomes(t, scenario.LAN{NumberedAlike: alike})
		private := h.send(4, h.hosts[3].address(), 3)
		h.send(5, private, 4)
		h.send(8, private, elsewhere)
		if source := h.send(3, private, 4); source != h.hosts[3].address() {
			t.Errorf("the gateway answers from %v, not from where it was dialed", source)
		}
	}
}

func TestARouterBehindAGatewayCouldBeCalledJustWhenAPacketGetsThere(t *testing.T) {
	h := threeHomes(t, scenario.LAN{})
	h.books[0].add(4)
	h.books[4].add(0)
	expect := func(when string, want bool) {
		if got := h.couldCall(0, 4, 0); got != want {
			t.Errorf("%s, node 0 could call node 4: %v", when, got)
		}
	}
	expect("before any flow", false)
	public := h.send(4, h.hosts[0].address(), 0)
	h.send(0, public, 4)
	expect("once it has been called", true)
	h.apply(scenario.Step{Do: scenario.ChangeAddress, Node: 0})
	h.send(0, public, nobody)
	expect("from a new address", false)
}
