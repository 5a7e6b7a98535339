package api

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestWhatTheGateDropsEndsOnEveryRoute(t *testing.T) {
	testenv.Long(t)
	for name, ending := range map[string]string{
		"no body":       "\r\n",
		"a body":        "Content-Length: 2\r\n\r\n{}",
		"half a body":   "Content-Length: 9\r\n\r\n{",
		"chunks":        "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
		"more requests": "\r\n" + strings.Repeat("GET /v1/stats?after=9 HTTP/1.1\r\nHost: router\r\n\r\n", 3),
	} {
		t.Run(name, func(t *testing.T) {
			server := newFakeNode(t).server()
			server.cfg.Node = hungNode{server.cfg.Node, t.Context().Done()}
			var inside atomic.Int32
			var over atomic.Bool
			handler := server.Handler()
			addr := listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer inside.Add(-1)
				if inside.Add(1) > maxConnections {
					over.Store(true)
				}
				handler.ServeHTTP(w, r)
			}))
			open := func(call string, times int) {
				for range times {
					dial(t, addr, fmt.Sprintf("%s HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer %s\r\n%s", call, testToken, ending))
				}
			}
			open("POST /v1/revision", 1) // which hangs, so that other writes wait
			for _, route := range server.routes(false) {
				open(route.method+" "+strings.NewReplacer("{", "", "}", "").Replace(route.path), 8)
			}
			open("GET /v1/stats?after=9", 3*maxConnections)
			if reply, err := io.ReadAll(dial(t, addr, "GET /v1/record HTTP/1.0\r\n\r\n")); !strings.Contains(string(reply), "uplink_mbps") {
				t.Errorf("read %q, %v", reply, err)
			}
			if over.Load() {
				t.Errorf("more than %d requests were held at once, and %d still are", maxConnections, inside.Load())
			}
		})
	}
}
