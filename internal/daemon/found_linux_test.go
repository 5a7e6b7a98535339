package daemon

import (
	"net"
	"net/netip"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
)

// behind runs a node whose only contact has the node's port number, and returns each datagram from the host 127.0.64.source.
func behind(t *testing.T, source byte) *Daemon {
	t.Helper()
	listen := func(host byte) *net.UDPConn {
		conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 64, host)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	contact := listen(1)
	inner := contact
	if source != 1 {
		inner = listen(source)
	}
	go func() {
		buffer := make([]byte, protocol.MaxDatagram)
		for n, from, err := contact.ReadFromUDPAddrPort(buffer); err == nil; n, from, err = contact.ReadFromUDPAddrPort(buffer) {
			_, _ = inner.WriteToUDPAddrPort(buffer[:n], from)
		}
	}()
	node := netip.AddrPortFrom(netip.MustParseAddr("127.0.64.2"), contact.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	return run(t, Config{Listen: node.String(), Join: []string{contact.LocalAddr().String()}})
}

func TestARouterWhosePacketsComeBackFoundsOnlyWhenTold(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]byte{"by an echo or a forward": 1, "by a gateway that masquerades": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := behind(t, source)
			await(t, d, "named the command after two epochs", func(s tidepool.Status) bool { return s.UptimeSeconds > 2*s.EpochSeconds && namesTheCommand(s) })
			found(t, d)
			await(t, d, "was counted", isCounted)
		})
	}
}
