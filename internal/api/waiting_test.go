package api

import (
	"io"
	"net"
	"testing"

	"tidepool.example/tidepool/internal/sleep"
)

func TestOnlyAPeerThatIsStillConnectedIsTakenToRead(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	for _, c := range []struct{ halfClosed, closed bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		client, server := dial(t, l.Addr().String(), "").(*net.TCPConn), must((&meteredListener{Listener: l}).Accept()).(*meteredConn)
		if c.halfClosed {
			must(0, client.CloseWrite())
		}
		if c.closed {
			client.Close()
		}
		if got := server.peer().provesPresence(sleep.For); got == c.closed {
			t.Errorf("%+v: it reads: %v", c, got)
		}
		const status = "HTTP/1.1 200 OK\r\n"
		n, _ := io.WriteString(server, status)
		server.Close()
		if got, _ := io.ReadAll(client); !c.closed && (n != len(status) || string(got) != status) {
			t.Errorf("%+v: %d bytes were written, and it read %q", c, n, got)
		}
	}
}
