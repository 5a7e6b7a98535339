package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/testenv"
)

// patience bounds waits that only a hang would exhaust.
const patience = 30 * time.Second

// listen runs Serve until the test ends, and checks that it then stops cleanly.
// The server gives a client fractions of a second, so a test of that is not parallel: floods and browsers would starve its client.
func listen(t *testing.T, handler http.Handler) string {
	t.Helper()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	stopped := make(chan error)
	go func() { stopped <- Serve(t.Context(), l, handler, HostNames{"router"}, quiet) }()
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	return l.Addr().String()
}

func dial(t *testing.T, addr, opening string) net.Conn {
	t.Helper()
	conn := must(net.Dial("tcp", addr))
	t.Cleanup(func() { conn.Close() })
	if err := conn.SetDeadline(time.Now().Add(patience)); err != nil {
		t.Fatal(err)
	}
	must(io.WriteString(conn, opening))
	return conn
}

func TestIdleConnectionsMakeRoom(t *testing.T) {
	addr := listen(t, newFakeNode(t).server().Handler())
	for range 3 * maxConnections {
		dial(t, addr, "GET /v1/record HTTP/1.1\r\nHost: router\r\n\r\n")
	}
	// Left alone, each of those would keep its place for idleTimeout, which is longer than this.
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if _, err := (tidepool.Client{Addr: addr}).Record(ctx); err != nil {
		t.Error(err)
	}
}

func TestBusyClientsTakeTurnsWithinTheLimit(t *testing.T) {
	var inside atomic.Int32
	full := make(chan struct{})
	fill := sync.OnceFunc(func() { close(full) })
	addr := listen(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if n := inside.Add(1); n == maxConnections {
			fill()
		} else if n > maxConnections {
			t.Errorf("%d requests at once", n)
		}
		<-full
		inside.Add(-1)
		_, _ = io.WriteString(w, "{}")
	}))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// Every client keeps asking until all have been served, so none leaves by itself.
	const clients = 2 * maxConnections
	var served atomic.Int32
	var group sync.WaitGroup
	for range clients {
		group.Go(func() {
			keeping := &http.Client{Transport: &http.Transport{}}
			client := tidepool.Client{Addr: addr, HTTP: keeping}
			defer keeping.CloseIdleConnections()
			count := sync.OnceFunc(func() { served.Add(1) })
			for ctx.Err() == nil && served.Load() < clients {
				if _, err := client.Record(ctx); err == nil {
					count()
				}
			}
		})
	}
	group.Wait()
	if served.Load() < clients {
		t.Errorf("%d of %d clients were served", served.Load(), clients)
	}
}

func TestUnfinishedAndOversizedRequestsAreCutOff(t *testing.T) {
	addr := listen(t, newFakeNode(t).server().Handler())
	replies := map[net.Conn]string{
		dial(t, addr, "GET /v1/stats HTTP/1.1\r\nHost: rou"):                                              "",
		dial(t, addr, "POST /v1/models/m/predict HTTP/1.1\r\nHost: router\r\nContent-Length: 9\r\n\r\n{"): "HTTP/1.1 400",
		dial(t, addr, "GET / HTTP/1.1\r\nHost: router\r\nCookie: "+strings.Repeat("x", 2*maxHeaderBytes)): "HTTP/1.1 431",
	}
	for conn, want := range replies {
		got, err := io.ReadAll(conn)
		if errors.Is(err, os.ErrDeadlineExceeded) || !strings.HasPrefix(string(got), want) {
			t.Errorf("read %q, %v; want %q and the end", got, err, want)
		}
	}
}

func TestClientsThatStallMakeRoom(t *testing.T) {
	large := make([]byte, 8<<20)
	for name, opening := range map[string]string{
		"never reads":        "GET /large HTTP/1.1\r\nHost: router\r\n\r\n",
		"never sends a body": "POST /v1/models/m/predict HTTP/1.1\r\nHost: router\r\nContent-Length: 9\r\n\r\n{",
		"owes an unused one": "GET /v1/record HTTP/1.1\r\nHost: router\r\nContent-Length: 9\r\n\r\n{",
	} {
		t.Run(name, func(t *testing.T) {
			mux := http.NewServeMux()
			mux.Handle("/", newFakeNode(t).server().Handler())
			mux.HandleFunc("/large", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(large) })
			addr := listen(t, mux)
			// Left alone, these would take their turns for longer than the last client's patience.
			for range maxConnections * (1 + patience/readTimeout) {
				dial(t, addr, opening)
			}
			reply, err := io.ReadAll(dial(t, addr, "GET /v1/record HTTP/1.0\r\n\r\n"))
			if !strings.Contains(string(reply), "uplink_mbps") {
				t.Errorf("read %q, %v", reply, err)
			}
		})
	}
}

func TestUnfinishedRequestsAreBoundedByWhatTheyTakeParsed(t *testing.T) {
	testenv.Long(t)
	const head, tail = "POST / HTTP/1.1\r\nHost: router\r\n", "Content-Length: 1\r\n\r\n"
	many := func(format string, count int) string {
		var text strings.Builder
		for i := range count {
			fmt.Fprintf(&text, format, i)
		}
		return text.String()
	}
	for name, c := range map[string]struct {
		opening     string
		least, most int
	}{
		"a browser's":   {head + many("Header-%d: a value, and another\r\n", 20) + tail, maxConnections, maxConnections},
		"tiny headers":  {head + many("%x:\r\n", 1100) + tail, 1, 8},
		"listed names":  {head + "Trailer: " + many("%x,", 1100) + "\r\n" + tail, 1, 8},
		"after another": {"GET / HTTP/1.1\r\nHost: router\r\n\r\n" + head + many("%x:\n", 700) + tail, 1, 12},
	} {
		t.Run(name, func(t *testing.T) {
			waiting := make(chan struct{}, maxConnections)
			addr := listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPost {
					waiting <- struct{}{}
					_, _ = io.Copy(w, r.Body)
				}
			}))
			var conns []net.Conn
			for range maxConnections {
				conns = append(conns, dial(t, addr, c.opening))
				<-waiting
			}
			kept := 0
			for _, conn := range conns {
				_, _ = io.WriteString(conn, "!")
				if reply, _ := bufio.NewReader(conn).ReadString('!'); strings.HasSuffix(reply, "!") {
					kept++
				}
			}
			if kept < c.least || kept > c.most {
				t.Errorf("%d were kept, want %d to %d", kept, c.least, c.most)
			}
		})
	}
}

func TestUnreadRepliesAreBoundedAndSharedOnesCountOnce(t *testing.T) {
	testenv.Long(t)
	const size, clients = 4 * maxUnreadBytes, 8
	shared := make([]byte, size)
	for name, c := range map[string]struct {
		body  func() []byte
		whole int
	}{
		"shared": {func() []byte { return shared }, clients},
		"own":    {func() []byte { return make([]byte, size) }, 1},
	} {
		addr := listen(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(c.body()) }))
		var conns []net.Conn
		for range clients {
			conn := dial(t, addr, "GET / HTTP/1.0\r\n\r\n")
			_, _ = conn.Read(make([]byte, 1)) // waits until its reply has begun, or it has been dropped
			conns = append(conns, conn)
		}
		whole := 0
		for _, conn := range conns {
			if n, _ := io.Copy(io.Discard, conn); n > size {
				whole++
			}
		}
		if whole != c.whole {
			t.Errorf("%s bodies: %d were kept for their readers, want %d", name, whole, c.whole)
		}
	}
}
