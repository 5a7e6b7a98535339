package daemon

import (
	"net/netip"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"tidepool.example/tidepool/internal/testenv"
)

// onOwnNetwork moves the test to a network namespace of its own, and returns what runs a script there.
func onOwnNetwork(t *testing.T) (sh func(script string)) {
	t.Helper()
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "ip")
	runtime.LockOSThread() // the thread ends with the test, and its namespace with it
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Fatal(err)
	}
	return func(script string) {
		t.Helper()
		if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
}

func TestOpenDeadNeighboursLeaveRoomInASmallSendBuffer(t *testing.T) {
	t.Parallel()
	onOwnNetwork(t)("ip link set lo up; ip link add name lan type veth; ip addr add 10.0.0.1/16 dev lan; ip link set lan up; ip link set veth0 up")
	s, err := listenUDP("udp4", ":7440")
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if err := s.conn.SetWriteBuffer(104 << 10); err != nil { // which the kernel doubles
		t.Fatal(err)
	}
	datagram := make([]byte, 500)
	for i := range 400 {
		_ = s.send(netip.Addr{}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 1, byte(i % 50)}), 7440), datagram) // these may fail
	}
	testenv.KnownBug(t, 2319, s.send(netip.Addr{}, netip.MustParseAddrPort("127.0.0.1:7440"), datagram))
}
