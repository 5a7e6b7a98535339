package daemon

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/testenv"
)

// behind runs a node whose only contact has the node's port number, and returns each datagram with so many hops left.
// If it masquerades, they come from another address.
func behind(t *testing.T, hops uint32, masquerades bool) *Daemon {
	t.Helper()
	contact, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 64, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { contact.Close() })
	inner := contact
	if masquerades {
		if inner, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 64, 3)}); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { inner.Close() })
	}
	node := netip.AddrPortFrom(netip.MustParseAddr("127.0.64.2"), contact.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	go func() {
		for buffer := make([]byte, protocol.MaxDatagram); ; {
			n, from, err := contact.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			_, _, _ = inner.WriteMsgUDPAddrPort(buffer[:n], withHops(hops, true), from)
		}
	}()
	return run(t, Config{Listen: node.String(), Join: []string{contact.LocalAddr().String()}})
}

func TestAContactThatEchoesFoundsNoMesh(t *testing.T) {
	await(t, behind(t, 64, false), "ten echoes", func(s tidepool.Status) bool {
		if s.Joined {
			t.Fatal("it has begun a mesh")
		}
		return s.Traffic.ReceivedPackets >= 10
	})
}

func TestALoneHubWhoseGatewayLoopsBackBeginsAMesh(t *testing.T) {
	await(t, behind(t, tokenHops-1, false), "joined", func(s tidepool.Status) bool { return s.Joined })
}

func TestOpenALoneHubWhoseGatewayMasqueradesBeginsAMesh(t *testing.T) {
	failure := errors.New("it waits for a second router")
	await(t, behind(t, tokenHops-1, true), "joined, or ran for two epochs", func(s tidepool.Status) bool {
		if s.Joined {
			failure = nil
		}
		return s.Joined || s.UptimeSeconds > 2*s.EpochSeconds
	})
	testenv.KnownBug(t, 603, failure)
}

func TestOpenAnEchoThatKeepsTheHopLimitFoundsNoMesh(t *testing.T) {
	var failure error
	await(t, behind(t, tokenHops, false), "joined, or ten echoes", func(s tidepool.Status) bool {
		if s.Joined {
			failure = errors.New("it has begun a mesh")
		}
		return s.Joined || s.Traffic.ReceivedPackets >= 10
	})
	testenv.KnownBug(t, 605, failure)
}
