package daemon

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"tidepool.example/tidepool/internal/testenv"
)

func TestTheHTTPPortsArePlainTCPWhereMultipathIsOn(t *testing.T) {
	t.Parallel()
	sh := onOwnNetwork(t)
	_, err := os.Stat("/proc/sys/net/mptcp/enabled")
	testenv.Need(t, err == nil, "a kernel with MPTCP")
	sh("ip link set lo up; echo 1 > /proc/sys/net/mptcp/enabled")
	d := &Daemon{cfg: Config{Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", ReadOnlyHTTP: "127.0.0.1:0"}}
	if err := d.listen(); err != nil {
		t.Fatal(err)
	}
	defer d.closePorts()
	onDevice, err := bindToDevice("127.0.0.1:0", "lo")
	if err != nil {
		t.Fatal(err)
	}
	defer onDevice.Close()
	for i, l := range []net.Listener{d.http, d.readOnly, onDevice} {
		raw, _ := l.(*net.TCPListener).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			if protocol, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol != unix.IPPROTO_TCP {
				t.Errorf("listener %d has the protocol %d (%v)", i, protocol, err)
			}
		})
	}
}
