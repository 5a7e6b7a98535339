package sampling

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func inLAN(host byte) wire.Peer {
	return wire.Peer{ID: 2, Addr: wire.AddressOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, host}), 7440))}
}

func TestANeighbourProvesNothingInAMeshOfPublicAddresses(t *testing.T) {
	for _, c := range []struct {
		routers, public, private int
		local                    bool
	}{
		{routers: 30},
		{routers: 30, public: publicEnough - 1, private: largestHome},
		{routers: 5, public: 1, private: 2},
		{routers: 700, public: publicEnough - 1},
		{routers: 700, public: publicEnough, local: true},
		{routers: 30, public: publicEnough, local: true},
		{routers: 12, public: 1, private: 2, local: true},
	} {
		public, local := c.public, c.local
		s, gateway := samplerOf(Side{Size: c.routers, Usual: c.routers}, public), inLAN(1)
		for i := range c.private {
			s.Learn(inLAN(byte(100 + i)).Addr)
		}
		s.OnProbe(inLAN(2), &wire.Probe{}, false, nil)
		s.OnWelcome(gateway, &wire.Welcome{Joined: true, Dialable: true})
		w := s.OnProbe(inLAN(3), &wire.Probe{Want: wire.MaxSample}, false, []wire.Contact{{Addr: gateway.Addr}})
		told := slices.Contains(append(w.Contacts, s.News(wire.Address{})...), wire.Contact{Addr: gateway.Addr})
		if s.Dialable() == local || told == local {
			t.Errorf("with %d public contacts, it is dialable: %v, and names its gateway: %v", public, s.Dialable(), told)
		}
		if s.OnProbe(wire.Peer{ID: 3, Addr: contactAt(99).Addr}, &wire.Probe{}, false, nil); !s.Dialable() || s.Local(gateway.Addr) {
			t.Errorf("with %d public contacts, a stranger from outside has proved nothing", public)
		}
	}
}

func TestAHomeWhoseMeshHasNoCountGoesByTheRoutersThatItHasHeardOf(t *testing.T) {
	for age, dialable := range map[time.Duration]bool{time.Minute: true, 3 * time.Minute: false} {
		s := samplerOf(Side{}, 1)
		s.SetHeard(12)
		s.OnProbe(inLAN(2), &wire.Probe{}, false, nil)
		s.env.Now += age
		if s.OnWelcome(inLAN(1), &wire.Welcome{Joined: true, Dialable: true}); s.Dialable() != dialable {
			t.Errorf("after %v it is dialable: %v", age, !dialable)
		}
	}
}
