package sampling

import (
	"net/netip"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func inLAN(host byte) wire.Peer {
	return wire.Peer{ID: 2, Addr: wire.AddressOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, host}), 7440))}
}

func TestANeighbourProvesNothingInAMeshOfPublicAddresses(t *testing.T) {
	for public, local := range map[int]bool{0: false, publicEnough - 1: false, publicEnough: true} {
		s, gateway := samplerOf(Side{Size: 30, Usual: 30}, public), inLAN(1)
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
