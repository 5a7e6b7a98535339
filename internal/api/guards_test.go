package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/sleep"
)

func TestTrickledBodiesMakeRoom(t *testing.T) {
	addr := listen(t, newFakeNode(t).server().Handler())
	// Left alone, these would take their turns for longer than the last client's patience.
	var slow []net.Conn
	for range maxConnections * (2 + patience/readTimeout) {
		slow = append(slow, dial(t, addr, "POST /v1/models/m/predict HTTP/1.1\r\nHost: router\r\nContent-Length: 9999\r\n\r\n"))
	}
	go func() {
		for sleep.For(t.Context(), silenceGrace/5) {
			for _, conn := range slow {
				_, _ = io.WriteString(conn, " ")
			}
		}
	}()
	if reply, err := io.ReadAll(dial(t, addr, "GET /v1/record HTTP/1.0\r\n\r\n")); !strings.Contains(string(reply), "uplink_mbps") {
		t.Errorf("read %q, %v", reply, err)
	}
}

// hungNode's disk does not answer until the test ends.
type hungNode struct {
	Node
	until <-chan struct{}
}

func (n hungNode) SubmitRevision([]byte) error {
	<-n.until
	return context.Canceled
}

func TestWritesToAHungDiskKeepNoReaderOut(t *testing.T) {
	server := newFakeNode(t).server()
	server.cfg.Node = hungNode{server.cfg.Node, t.Context().Done()}
	addr := listen(t, server.Handler())
	for range 2 * maxConnections {
		dial(t, addr, "POST /v1/revision HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer "+testToken+"\r\nContent-Length: 1\r\n\r\nx")
	}
	if reply, err := io.ReadAll(dial(t, addr, "GET /v1/record HTTP/1.0\r\n\r\n")); !strings.Contains(string(reply), "uplink_mbps") {
		t.Errorf("read %q, %v", reply, err)
	}
}

func TestHeadersHaveOneLimitOnEveryConnection(t *testing.T) {
	addr := listen(t, newFakeNode(t).server().Handler())
	for _, sizes := range [][]int{{12000, 12000}, {12400}, {40000}, {1, 12400}, {1, 15000}, {1, 40000}} {
		conn := dial(t, addr, "")
		replies := bufio.NewReader(conn)
		for _, size := range sizes {
			fmt.Fprintf(conn, "GET /v1/record HTTP/1.1\r\nHost: router\r\nCookie: %s\r\n\r\n", strings.Repeat("a", size))
			reply, err := http.ReadResponse(replies, nil)
			if err != nil {
				t.Fatal(err)
			}
			got, want := fmt.Sprintf("%d %s", reply.StatusCode, must(io.ReadAll(reply.Body))), "200 {"
			reply.Body.Close()
			if size > 12<<10 {
				want = `431 {"error":`
			}
			if !strings.HasPrefix(got, want) {
				t.Errorf("%d of %v: got %s", size, sizes, got)
			}
		}
	}
}

func TestAQueryThatCannotBeReadIsRefused(t *testing.T) {
	_, client := servingFourLines(t)
	for _, path := range []string{"stats?epoch=%zz", "stats?epoch=5%", "ranks?epoch=5;x=1", "history?period=%", "history?period=day&period=hour"} {
		send(t, client, http.MethodGet, "/v1/"+path, "").want(t, http.StatusBadRequest, "the query")
	}
}

// sink stands for the network, and carries nothing.
type sink struct{}

var errSent = errors.New("sent")

func (sink) Do(*http.Request) (*http.Response, error) { return nil, errSent }

func TestTheClientSendsNoKeyInClearTextBeyondLoopback(t *testing.T) {
	for addr, sent := range map[string]bool{
		"127.0.0.1:7441": true, "http://127.0.0.9:1/": true, "[::1]:7441": true, "localhost:7441": true, ":7441": true, "https://192.0.2.1": true,
		"192.0.2.1:7441": false, "HTTP://192.0.2.1": false, "[2001:db8::1]:7441": false, "127.0.0.1@192.0.2.1:7441": false,
	} {
		_, err := tidepool.Client{Addr: addr, HTTP: sink{}}.ChangeKey(t.Context(), tidepool.KeyInstall, "secret")
		if failure, refused := errors.AsType[*tidepool.Error](err); errors.Is(err, errSent) != sent || refused && failure.Code != http.StatusForbidden {
			t.Errorf("%s: got %v", addr, err)
		}
	}
}
