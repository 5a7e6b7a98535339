package api

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidepool.example/tidepool/internal/testenv"
)

// deafen makes a socket drop all that comes, so that it acknowledges nothing.
func deafen(conn *net.TCPConn) {
	must(0, must(conn.SyscallConn()).Control(func(fd uintptr) {
		must(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}))
	}))
}

func TestClientsThatHaveVanishedHoldUpAWriteTogetherAndNotInTurn(t *testing.T) {
	testenv.Long(t)
	addr := listen(t, newFakeNode(t).server().Handler())
	for range 2 * turnTimeout / proofTimeout {
		conn := dial(t, addr, "").(*net.TCPConn)
		deafen(conn)
		must(io.WriteString(conn, plainPatch(1)))
		must(0, conn.CloseWrite())
	}
	time.Sleep(silenceGrace)
	began := time.Now()
	if code := statusOf(dial(t, addr, plainPatch(7))); code != http.StatusOK || time.Since(began) > 4*proofTimeout {
		t.Errorf("the write behind them got %d after %v", code, time.Since(began))
	}
}
