package daemon

import (
	"net"
	"net/netip"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
)

// behind runs a node whose only contact has the node's port number, and passes each datagram on to where next says.
func behind(t *testing.T, next func(from, node netip.AddrPort) netip.AddrPort) *Daemon {
	t.Helper()
	contact, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 64, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { contact.Close() })
	node := netip.AddrPortFrom(netip.MustParseAddr("127.0.64.2"), contact.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	go func() {
		for buffer := make([]byte, protocol.MaxDatagram); ; {
			n, from, err := contact.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			_, _ = contact.WriteToUDPAddrPort(buffer[:n], next(from, node))
		}
	}()
	return run(t, Config{Listen: node.String(), Join: []string{contact.LocalAddr().String()}})
}

func TestAContactThatEchoesFoundsNoMesh(t *testing.T) {
	d := behind(t, func(from, _ netip.AddrPort) netip.AddrPort { return from })
	await(t, d, "ten echoes", func(s tidepool.Status) bool {
		if s.Joined {
			t.Fatal("it has begun a mesh")
		}
		return s.Traffic.ReceivedPackets >= 10
	})
}

func TestALoneHubWhoseGatewayLoopsBackBeginsAMesh(t *testing.T) {
	d := behind(t, func(_, node netip.AddrPort) netip.AddrPort { return node })
	await(t, d, "joined", func(s tidepool.Status) bool { return s.Joined })
}
