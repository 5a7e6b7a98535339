package cli

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidepool.example/tidepool"
)

// cannedNode holds a record whose uplink has expired. It predicts the body that it was sent.
type cannedNode struct{}

func (cannedNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var reply any = struct{}{}
	switch r.URL.Path {
	case "/v1/questions":
		unit := map[bool]string{true: "s", false: "ms"}[r.URL.Query().Get("epoch") == "7"]
		reply = tidepool.Questions{Text: "fields.x = {type = 'number', unit = '" + unit + "'}"}
	case "/v1/stats":
		answer := tidepool.Answer{Figures: tidepool.Figures{Fields: map[string]tidepool.FieldFigures{"x": {}}}}
		answer.Epoch.ID, _ = strconv.ParseInt(r.URL.Query().Get("epoch"), 10, 64)
		reply = answer
	case "/v1/status":
		reply = tidepool.Status{Joined: true, Keys: []tidepool.Key{{InUse: true}}}
	case "/v1/record":
		reply = tidepool.Values{"uplink": 500, "loss": 0}
	case "/v1/ranks":
		reply = tidepool.Ranks{Lapses: []tidepool.Lapse{{Field: "uplink"}}}
	case "/v1/models/m/predict":
		sent, _ := io.ReadAll(r.Body)
		reply = map[string]any{"class": string(sent), "probabilities": []any{
			map[string]float64{"value": 2.0 / 3, "low": 2.0 / 3, "high": 2.0 / 3},
			map[string]float64{"value": 1.0 / 3, "low": 1.0 / 3, "high": 1.0 / 3},
		}}
	}
	w.Header().Set(tidepool.AgeHeader, "1")
	_ = json.NewEncoder(w).Encode(reply)
}

func TestClassifyRoundsOutwardAndSkipsExpiredValues(t *testing.T) {
	node := httptest.NewServer(cannedNode{})
	defer node.Close()
	out, _ := runCommand(t, "classify", "--model", "m", "--http", node.URL)
	for _, want := range []string{"(66.6 to 66.7)", "(33.3 to 33.4)", `{"loss":0}`} {
		if !strings.Contains(out, want) {
			t.Errorf("no %s in\n%s", want, out)
		}
	}
}

func TestAnAnswerTakesNoUnitsFromAnotherRevision(t *testing.T) {
	node := httptest.NewServer(cannedNode{})
	defer node.Close()
	newest, _ := runCommand(t, "stats", "--http", node.URL)
	older, _ := runCommand(t, "stats", "--epoch", "7", "--http", node.URL)
	if !strings.Contains(newest, "\nx (ms)\n") || !strings.Contains(older, "\nx (s)\n") {
		t.Errorf("got\n%s\n%s", newest, older)
	}
}

func TestCommandsThatShowStateTakeJSON(t *testing.T) {
	node := httptest.NewServer(cannedNode{})
	defer node.Close()
	for _, command := range []string{"record fields", "key list", "revision show"} {
		if out, code := runCommand(t, append(strings.Fields(command), "--json", "--http", node.URL)...); code != ExitOK || !json.Valid([]byte(out)) {
			t.Errorf("%s: exit %d\n%s", command, code, out)
		}
	}
	if out, code := runCommand(t, "history", "--period", "week", "--http", node.URL); code != ExitUsage {
		t.Errorf("an unknown period: exit %d\n%s", code, out)
	}
}

// stumblingNode fails the first request for one path: with an error, or without one as a node that has just restarted.
type stumblingNode struct {
	path    string
	failure error
}

func (n *stumblingNode) Do(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	if r.URL.Path != n.path {
		cannedNode{}.ServeHTTP(reply, r)
		return reply.Result(), nil
	}
	n.path = ""
	reply.WriteHeader(http.StatusNotFound)
	return reply.Result(), n.failure
}

func TestWaitingAndWatchingOutlastABoot(t *testing.T) {
	for _, node := range []stumblingNode{
		{"/v1/stats", &net.OpError{Err: syscall.EHOSTUNREACH}},
		{"/v1/stats", context.DeadlineExceeded},
		{"/v1/questions", &net.OpError{Err: syscall.ECONNRESET}},
		{"/v1/ranks", nil},
		{"/v1/status", io.ErrUnexpectedEOF},
	} {
		for name, run := range map[string]func(*stats, context.Context) error{
			"--watch": (*stats).watch,
			"--wait":  func(s *stats, ctx context.Context) error { return s.print(s.wait(ctx)) },
		} {
			synctest.Test(t, func(t *testing.T) {
				var out strings.Builder
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				err := run(&stats{env: Env{Stdout: &out, Stderr: io.Discard}, client: &tidepool.Client{Addr: defaultHTTP, HTTP: new(node)}}, ctx)
				if err != nil || !strings.Contains(out.String(), "Routers") {
					t.Errorf("%s with %v: got %v after %q", name, node, err, out.String())
				}
			})
		}
	}
}
