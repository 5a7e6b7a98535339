package api

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

func TestThoseWhoWaitKeepNobodyOutAndGetTheNextAnswer(t *testing.T) {
	t.Parallel()
	const id = 1000
	node := newFakeNode(t)
	server, records := node.server(), node.randomLines(20)
	node.serve(node.result(id, records, nil))
	client := tidepool.Client{Addr: listen(t, server.Handler())}
	for range 2 * maxConnections {
		dial(t, client.Addr, fmt.Sprintf("GET /v1/stats?after=%d HTTP/1.1\r\nHost: router\r\n\r\n", id))
	}
	// A wait that ran its course would take longer than this.
	ctx, cancel := context.WithTimeout(t.Context(), server.cfg.Epoch/4)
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
	t.Parallel()
	node := newFakeNode(t)
	server := node.server()
	node.serve(node.result(1000, node.randomLines(20), nil))
	node.change(func() { node.now = EpochOf(1000, server.cfg.Epoch).End.Add(server.cfg.Epoch - 100*time.Millisecond) })
	client, began := connect(t, server.Handler()), time.Now()
	send(t, client, http.MethodGet, "/v1/stats?after=1000", "").want(t, http.StatusOK, `"id":1000`)
	if took := time.Since(began); took < 100*time.Millisecond || took > server.cfg.Epoch/4 {
		t.Errorf("it took %v", took)
	}
	send(t, client, http.MethodGet, "/v1/stats?after=soon", "").want(t, http.StatusBadRequest, "after must be")
	send(t, client, http.MethodGet, "/v1/stats?after=1&epoch=1", "").want(t, http.StatusBadRequest, "either")
}
