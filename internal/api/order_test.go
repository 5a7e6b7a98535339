package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/plainhttp"
	"tidepool.example/tidepool/internal/sleep"
	"tidepool.example/tidepool/internal/testenv"
)

type doer func(*http.Request) (*http.Response, error)

func (do doer) Do(r *http.Request) (*http.Response, error) { return do(r) }

func plainPatch(uplink int) string {
	body := fmt.Sprintf(`{"uplink_mbps": %d}`, uplink)
	return fmt.Sprintf("PATCH /v1/record HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", testToken, len(body), body)
}

// statusOf is 0 if no reply comes.
func statusOf(conn net.Conn) int {
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

func (n *fakeNode) wantUplink(t *testing.T, want int) {
	t.Helper()
	if got := string(must(jsonReply(0, n.Record())).body); !strings.Contains(got, fmt.Sprintf(`"uplink_mbps":%d`, want)) {
		t.Errorf("%d was confirmed last, and the record is %s", want, got)
	}
}

func TestAClientsWriteThatAProxyDeliversLateUndoesNoLaterOne(t *testing.T) {
	for _, c := range []struct {
		passed           int
		plain, restarted bool
	}{{}, {passed: 1}, {passed: 1, plain: true}, {passed: 1, restarted: true}} {
		node := newFakeNode(t)
		addr := listen(t, node.server().Handler())
		var held strings.Builder
		_, err := tidepool.Client{Addr: addr, Token: testToken, HTTP: doer(func(r *http.Request) (*http.Response, error) {
			if c.passed--; c.passed >= 0 {
				return plainhttp.Client{}.Do(r)
			}
			return nil, errors.Join(r.Write(&held), io.ErrUnexpectedEOF)
		})}.PatchRecord(t.Context(), []byte(`{"uplink_mbps": 1}`))
		if !errors.Is(err, tidepool.ErrOutcomeUnknown) {
			t.Fatalf("%+v: the write that is held gave %v", c, err)
		}
		if c.restarted {
			addr = listen(t, node.server().Handler())
		}
		if !c.plain {
			must(tidepool.Client{Addr: addr, Token: testToken}.PatchRecord(t.Context(), []byte(`{"uplink_mbps": 7}`)))
		} else if code := statusOf(dial(t, addr, plainPatch(7))); code != http.StatusOK {
			t.Fatalf("the later write gave %d", code)
		}
		if code := statusOf(dial(t, addr, held.String())); code != http.StatusPreconditionRequired {
			t.Errorf("%+v: the late write gave %d", c, code)
		}
		node.wantUplink(t, 7)
	}
}

// The relay takes one step in each of the node's pauses, so that the scheduler cannot make it slow. A slow one is bug 2220.
func TestAPlainWriteThatARelayDeliversLateWithItsCloseIsRefused(t *testing.T) {
	node := newFakeNode(t)
	server, relay := node.server(), must(net.Listen("tcp", "127.0.0.1:0"))
	defer relay.Close()
	var steps atomic.Pointer[func()]
	server.disk.pause = func(ctx context.Context, d time.Duration) bool {
		if step := steps.Load(); step != nil && d >= leastGathering {
			(*step)()
		}
		return sleep.For(ctx, d)
	}
	addr := listen(t, server.Handler())
	dial(t, relay.Addr().String(), plainPatch(1)).Close()
	if code := statusOf(dial(t, addr, plainPatch(7))); code != http.StatusOK {
		t.Fatalf("the later write gave %d", code)
	}
	near, far := must(relay.Accept()), dial(t, addr, "").(*net.TCPConn)
	defer near.Close()
	ended, end := context.WithTimeout(t.Context(), patience)
	defer end()
	passBack := func() {
		piece := make([]byte, 1024)
		n, err := far.Read(piece)
		if _, failed := near.Write(piece[:n]); err != nil || failed != nil {
			steps.Store(nil)
			far.Close()
			end()
		}
	}
	passClose := func() {
		must(0, far.CloseWrite())
		steps.Store(&passBack)
	}
	steps.Store(&passClose)
	must(far.Write(must(io.ReadAll(near))))
	if <-ended.Done(); steps.Swap(nil) != nil {
		t.Error("the node did not ask for long enough for the relay to learn that its client had gone")
	}
	must(tidepool.Client{Addr: addr, Token: testToken}.PatchRecord(t.Context(), []byte(`{"loss": 0}`))) // which is behind it
	node.wantUplink(t, 7)
}

func TestOpenAPlainWriteThatAProxyDeliversLateOnAnOpenConnectionUndoesNoLaterOne(t *testing.T) {
	node := newFakeNode(t)
	addr := listen(t, node.server().Handler())
	proxied := dial(t, addr, "")
	if code := statusOf(dial(t, addr, plainPatch(7))); code != http.StatusOK {
		t.Fatalf("the later write gave %d", code)
	}
	must(io.WriteString(proxied, plainPatch(1)))
	var failure error
	if statusOf(proxied) == http.StatusOK {
		failure = errors.New("the write that was given up is applied last")
	}
	testenv.KnownBug(t, 2220, failure)
}

func TestOpenAPlainWriteThatARelayDeliversLateAndThenStallsUndoesNoLaterOne(t *testing.T) {
	node := newFakeNode(t)
	addr := listen(t, node.server().Handler())
	if code := statusOf(dial(t, addr, plainPatch(7))); code != http.StatusOK {
		t.Fatalf("the later write gave %d", code)
	}
	var failure error
	for try := 0; try < 10 && failure == nil; try++ {
		time.Sleep(2 * arrivalSlack) // a node that stalls refuses a write that may be the older of the two
		relayed := dial(t, addr, plainPatch(1))
		must(0, relayed.(*net.TCPConn).CloseWrite())
		if statusOf(relayed) == http.StatusOK { // and only now would it find its client gone
			failure = errors.New("the write that was given up is applied last")
		}
	}
	testenv.KnownBug(t, 2220, failure)
}

func TestAClientThatHasClosedItsSendingHalfCanWrite(t *testing.T) {
	node := newFakeNode(t)
	conn := dial(t, listen(t, node.server().Handler()), plainPatch(7))
	must(0, conn.(*net.TCPConn).CloseWrite())
	if code := statusOf(conn); code != http.StatusOK {
		t.Errorf("it got %d", code)
	}
	node.wantUplink(t, 7)
}

func TestWritersAtOnceAreAllConfirmed(t *testing.T) {
	client := tidepool.Client{Addr: listen(t, newFakeNode(t).server().Handler()), Token: testToken}
	var writers sync.WaitGroup
	for range maxConnections / 2 {
		writers.Go(func() {
			for range 5 {
				if _, err := client.PatchRecord(t.Context(), []byte(`{"loss": 0}`)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
}

func TestADistantClientGetsItsTurnBesideAFrequentWriter(t *testing.T) {
	near := tidepool.Client{Addr: listen(t, newFakeNode(t).server().Handler()), Token: testToken}
	go func() {
		for sleep.For(t.Context(), ticketHold/20) {
			_, _ = near.PatchRecord(t.Context(), []byte(`{"loss": 0}`))
		}
	}()
	far := near
	far.HTTP = doer(func(r *http.Request) (*http.Response, error) {
		time.Sleep(3 * ticketHold)
		return plainhttp.Client{}.Do(r)
	})
	if _, err := far.PatchRecord(t.Context(), []byte(`{"uplink_mbps": 7}`)); err != nil {
		t.Error(err)
	}
}

func TestALaneRefusesOnlyWhatALaterWriteToItsSubjectHasOvertaken(t *testing.T) {
	l := newLane()
	aged := func(by time.Duration) *slot { return l.join(func() time.Duration { return by }) }
	later, earlier := aged(time.Minute), aged(time.Hour)
	if l.take(later) != 1 || l.take(earlier) != 0 || !l.begin(earlier, "record") {
		t.Fatal("the one that came first is not first")
	}
	if l.finish(); l.take(later) != 0 || !l.begin(later, "record") {
		t.Fatal("the other is not next")
	}
	if unread := aged(2 * time.Minute); l.begin(unread, "record") || !l.begin(unread, "privacy") {
		t.Error("a write that lay unread is not refused by its subject")
	}
}

// faultyNode fails an assertion whenever its record is read or changed.
type faultyNode struct{ Node }

func (faultyNode) Record() mesh.Record                   { panic("a broken assertion") }
func (faultyNode) PutRecord([]byte) (mesh.Record, error) { panic("a broken assertion") }

func TestAPanicInARequestIsAnsweredAndEndsNothingElse(t *testing.T) {
	var broken atomic.Int32
	server := newFakeNode(t).server()
	server.cfg.Node, server.cfg.Broken = faultyNode{server.cfg.Node}, func(any) { broken.Add(1) }
	client := connect(t, server.Handler())
	send(t, client, http.MethodGet, "/v1/record", "").want(t, http.StatusInternalServerError, "a fault in the program")
	send(t, client, http.MethodPut, "/v1/record", "{}").want(t, http.StatusGatewayTimeout, `"status":"unknown"`)
	send(t, client, http.MethodPatch, "/v1/record", "{}").want(t, http.StatusOK)
	if broken.Load() != 1 {
		t.Errorf("the node was told of %d faults in writes", broken.Load())
	}
}

// unreadNode cannot read its disk.
type unreadNode struct{ Node }

func (unreadNode) Unready() error { return errors.New("open /secret/record: permission denied") }

func TestTheReadOnlyListenerTellsNoCauseOfTheNodesOwnFailure(t *testing.T) {
	server := newFakeNode(t).server()
	server.cfg.Node = unreadNode{server.cfg.Node}
	send(t, connect(t, server.Handler()), http.MethodGet, "/v1/record", "").want(t, http.StatusInternalServerError, "/secret")
	for _, route := range server.routes(true) {
		got := httptest.NewRecorder()
		server.ReadOnlyHandler().ServeHTTP(got, httptest.NewRequest(route.method, route.path, nil))
		response{body: got.Body.String()}.lacks(t, "/secret", "permission denied")
	}
}
