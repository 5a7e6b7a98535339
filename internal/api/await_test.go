package api

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
)

func TestThoseWhoWaitKeepNobodyOutAndGetTheNextAnswer(t *testing.T) {
	const id = 1000
	node := newFakeNode(t)
	server, records := node.server(), node.randomLines(20)
	node.serve(node.result(id, records, nil))
	client := tidepool.Client{Addr: listen(t, server.Handler())}
	for range 2 * maxConnections {
		dial(t, client.Addr, fmt.Sprintf("GET /v1/stats?after=%d HTTP/1.1\r\nHost: router\r\n\r\n", id))
	}
	// A wait that ran its course would take longer than this.
	ctx, cancel := context.WithTimeout(t.Context(), server.cfg.Schedule.Epoch/4)
	defer cancel()
	if answer, err := client.StatsAfter(ctx, id-1); err != nil || answer.Epoch.ID != id {
		t.Fatalf("an answer that is there already: %+v, %v", answer, err)
	}
	time.AfterFunc(2*silenceGrace, func() {
		node.serve(node.result(id+1, records, nil))
		server.Announce()
	})
	if answer, err := client.StatsAfter(ctx, id); err != nil || answer.Epoch.ID != id+1 {
		t.Errorf("the next answer: %+v, %v", answer, err)
	}
}

func TestAWaitEndsWhenTheAnswerExpires(t *testing.T) {
	node := newFakeNode(t)
	server := node.server()
	node.serve(node.result(1000, node.randomLines(20), nil))
	node.change(func() {
		node.now = EpochOf(1000, server.cfg.Schedule).End.Add(server.cfg.Schedule.Epoch - 100*time.Millisecond)
	})
	client, began := connect(t, server.Handler()), time.Now()
	send(t, client, http.MethodGet, "/v1/stats?after=1000", "").want(t, http.StatusOK, `"id":1000`)
	if took := time.Since(began); took < 100*time.Millisecond || took > server.cfg.Schedule.Epoch/4 {
		t.Errorf("it took %v", took)
	}
	send(t, client, http.MethodGet, "/v1/stats?after=soon", "").want(t, http.StatusBadRequest, "after must be")
	send(t, client, http.MethodGet, "/v1/stats?after=1&epoch=1", "").want(t, http.StatusBadRequest, "either")
}

func TestAClientThatHasClosedItsSendingHalfWaitsLikeAnyOther(t *testing.T) {
	node := newFakeNode(t)
	server := node.server()
	node.serve(node.result(1000, fourLines, nil))
	conn := dial(t, listen(t, server.Handler()), "GET /v1/stats?after=1000 HTTP/1.0\r\n\r\n")
	must(0, conn.(*net.TCPConn).CloseWrite())
	time.Sleep(silenceGrace)
	node.serve(node.result(1001, fourLines, nil))
	server.Announce()
	if reply, err := io.ReadAll(conn); !strings.Contains(string(reply), `"id":1001`) {
		t.Errorf("read %.300q, %v", reply, err)
	}
}

func TestAFollowerGoesOnWhenMeshTimeGoesBackAndOneWhoNamesAComingEpochWaits(t *testing.T) {
	node, client := servingFourLines(t)
	node.leap(-2 * time.Hour)
	const earlier = firstEpoch - 238
	node.serve(node.result(earlier, fourLines, nil))
	ctx, cancel := context.WithTimeout(t.Context(), testEpoch/4)
	defer cancel()
	if answer, err := client.StatsAfter(ctx, int64(firstEpoch)); err != nil || answer.Epoch.ID != int64(earlier) {
		t.Errorf("after the last id of the old time: %+v, %v", answer, err)
	}
	_, steady := servingFourLines(t)
	for client, id := range map[tidepool.Client]protocol.EpochID{client: earlier, steady: firstEpoch + 238} {
		ctx, cancel := context.WithTimeout(t.Context(), silenceGrace)
		if answer, err := client.StatsAfter(ctx, int64(id)); err == nil {
			t.Errorf("after %d came %d", id, answer.Epoch.ID)
		}
		cancel()
	}
}

func TestMoreFollowersThanConnectionsAllGetTheNextAnswer(t *testing.T) {
	node := newFakeNode(t)
	server := node.server()
	node.serve(node.result(1000, fourLines, nil))
	client := tidepool.Client{Addr: listen(t, server.Handler())}
	var followers sync.WaitGroup
	for range 2 * maxConnections {
		followers.Go(func() {
			if answer, err := client.StatsAfter(t.Context(), 1000); err != nil || answer.Epoch.ID != 1001 {
				t.Errorf("%+v, %v", answer, err)
			}
		})
	}
	time.Sleep(4 * silenceGrace)
	node.serve(node.result(1001, fourLines, nil))
	server.Announce()
	followers.Wait()
}

func TestTheAnswersAgeDoesNotLeapWithTheClocks(t *testing.T) {
	for _, by := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		node, client := servingFourLines(t)
		node.leap(by)
		send(t, client, http.MethodGet, "/metrics", "").want(t, http.StatusOK, `tidepool_answer_age_seconds{mesh="lanternmesh"} 6`+"\n")
	}
}

// The router comes back from a power cut without its history. No other test is served these ids.
func TestAFollowerGoesOnWhenItsRouterRestartsAtAnEarlierTime(t *testing.T) {
	const last = firstEpoch + 5000
	routerAt := func(id protocol.EpochID) tidepool.Client {
		node := newFakeNode(t)
		node.serve(node.result(id, fourLines, nil))
		node.change(func() { node.now = id.End(testEpoch).Add(testEpoch - 10*time.Millisecond) })
		return tidepool.Client{Addr: listen(t, node.server().Handler())}
	}
	if _, err := routerAt(last).Stats(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name         string
		newest, from protocol.EpochID
		goesOn       bool
	}{
		{"two hours earlier", last - 238, last, true},
		{"two epochs earlier", last - 4, last, true},
		{"an answer behind", last - 1, last, false},
		{"a coming epoch", last - 238, last + 1, false},
	} {
		patience := 2 * silenceGrace
		if c.goesOn {
			patience = testEpoch / 4
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		if answer, err := routerAt(c.newest).StatsAfter(ctx, int64(c.from)); (err == nil) != c.goesOn {
			t.Errorf("%s: answered is %t: %v", c.name, answer != nil, err)
		}
		cancel()
	}
}
