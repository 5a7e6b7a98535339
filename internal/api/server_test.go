package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

func servingFourLines(t *testing.T) (*fakeNode, tidepool.Client) {
	t.Helper()
	node := newFakeNode(t)
	node.serve(node.result(firstEpoch, fourLines, nil))
	return node, connect(t, node.server().Handler())
}

func TestAnswer(t *testing.T) {
	node, client := servingFourLines(t)
	send(t, client, "GET", "/v1/stats", "").want(t, 200,
		`{"status":"ok","epoch":{"id":59971690,"start":"2027-01-05T12:04:00Z","end":"2027-01-05T12:05:00Z"},`+
			`"scope":{"kind":"whole","side":"00000000000000ab","joining":0},"revision":0,"count":{"value":4,"low":4,"high":4},`,
		`"mean":{"value":25,`, `"variance":{"value":125,`, `"north":{"value":0.75,`, `"class_counts":{`, `"feature_counts":{`)

	want := AnswerOf(node.latest, testSchedule)
	want.Age = 6 * time.Second
	if got := must(client.Stats(t.Context())); !reflect.DeepEqual(got, want) {
		t.Errorf("the client read\n%+v\nwant\n%+v", got, want)
	}
}

func TestCacheNeverOutlivesTheNodesAnswer(t *testing.T) {
	node, client := servingFourLines(t)
	send(t, client, "GET", "/v1/stats", "").want(t, 200, `"whole"`)

	side := node.result(firstEpoch+1, fourLines[:2], nil)
	side.Partition = true
	node.serve(side)
	send(t, client, "GET", "/v1/stats", "").want(t, 200, `"partition"`, `"count":{"value":2,`)

	node.refuse(firstEpoch + 3)
	refused := send(t, client, "GET", "/v1/stats", "")
	refused.want(t, 503, `{"status":"not_converged","epoch":{"id":59971693,`, protocol.ReasonUnfinished.String())
	if got := refused.header.Get("Retry-After"); got != "3" {
		t.Errorf("Retry-After is %q, want 3", got)
	}
	_, err := client.Stats(t.Context())
	if refusal, ok := errors.AsType[*tidepool.Refusal](err); !ok || refusal.RetryIn() != 2500*time.Millisecond {
		t.Errorf("the client returned %v, want a refusal for 2.5 s", err)
	}
}

func TestStatsByEpoch(t *testing.T) {
	node, client := servingFourLines(t)
	node.refuse(firstEpoch + 1)
	node.refuse(firstEpoch + 9)
	if answer := must(client.StatsFor(t.Context(), int64(firstEpoch))); answer.Count.Value != 4 || answer.Age != 276*time.Second {
		t.Errorf("the expired answer is %+v", answer)
	}
	send(t, client, "GET", "/v1/stats?epoch=59971691", "").want(t, 503, `"id":59971691`)
	if _, err := client.StatsFor(t.Context(), 7); !errors.Is(err, tidepool.ErrNoResult) {
		t.Errorf("an unknown epoch gave %v", err)
	}
	for _, bad := range []string{"", "soon", "1.5", "99999999999999999999"} {
		send(t, client, "GET", "/v1/stats?epoch="+bad, "").want(t, 400, "whole number")
	}
}

func TestDoubtRefusesOneNumberOrTheWholeReply(t *testing.T) {
	node, client := servingFourLines(t)
	node.serve(node.result(firstEpoch+1, node.randomLines(200), []mesh.Record{line(200_000, 0, "north")}))
	answer := must(client.Stats(t.Context()))
	if !answer.Count.Served || answer.Fields["uplink_mbps"].Mean.Served {
		t.Errorf("with an outlier in doubt, count is %+v and mean %+v", answer.Count, answer.Fields["uplink_mbps"].Mean)
	}
	node.serve(node.result(firstEpoch+2, fourLines, fourLines))
	send(t, client, "GET", "/v1/stats", "").want(t, 503, `"id":59971692`, protocol.ReasonDoubt.String())
}

func TestRecordWrites(t *testing.T) {
	node, client := servingFourLines(t)
	ctx := t.Context()
	check := func(got, want tidepool.Values) {
		t.Helper()
		if !reflect.DeepEqual(got, want) {
			t.Errorf("record is %v, want %v", got, want)
		}
	}
	check(must(client.PutRecord(ctx, []byte(`{"uplink_mbps": 5, "loss": null, "region": "east"}`))), tidepool.Values{"uplink_mbps": 5.0, "region": "east"})
	kept := tidepool.Values{"uplink_mbps": 5.0, "loss": 0.5}
	check(must(client.PatchRecord(ctx, []byte(`{"loss": 0.5, "region": null}`))), kept)

	send(t, client, "PUT", "/v1/record", `{"loss": 2}`).want(t, 400, "loss")
	send(t, client, "PUT", "/v1/record", `{"loss": NaN}`).want(t, 400)
	send(t, client, "PUT", "/v1/record", ``).want(t, 400)
	send(t, client, "PUT", "/v1/record", "{}"+strings.Repeat(" ", maxBodyBytes)).want(t, 413, "65536")
	node.change(func() { node.diskErr = errors.New("no space left on device") })
	_, err := client.PutRecord(ctx, []byte(`{}`))
	if failure, ok := errors.AsType[*tidepool.Error](err); !ok || failure.Code != 500 || failure.Cause != "no space left on device" {
		t.Errorf("a full disk gave %v", err)
	}
	check(must(client.Record(ctx)), kept)
}

// spaces is a body that never ends.
type spaces struct{}

func (spaces) Read(p []byte) (int, error) { return copy(p, strings.Repeat(" ", len(p))), nil }

func TestBodyOfUnknownLengthIsCutOff(t *testing.T) {
	reply := httptest.NewRecorder()
	newFakeNode(t).server().Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/v1/models/x/predict", spaces{}))
	if reply.Code != http.StatusRequestEntityTooLarge {
		t.Errorf("status %d, want 413", reply.Code)
	}
}

func TestWritesNeedTheTokenAndTheFullListener(t *testing.T) {
	node := newFakeNode(t)
	before, server := node.Record(), node.server()
	full, lan := connect(t, server.Handler()), connect(t, server.ReadOnlyHandler())
	tokenless := connect(t, NewServer(Config{Node: node, Token: tokenOf(""), Log: quiet}).Handler())
	tokenless.Token = " "
	for _, route := range server.routes(false) {
		if route.method == http.MethodGet || strings.HasSuffix(route.path, "/predict") {
			continue
		}
		path, body := strings.Replace(route.path, "{step}", "use", 1), `{}`
		for _, full.Token = range []string{"", "open", testToken + "x"} {
			send(t, full, route.method, path, body).want(t, 401, "token")
		}
		send(t, tokenless, route.method, path, body).want(t, 401)
		send(t, lan, route.method, path, body).want(t, 403, "read-only")
	}
	if !node.Record().Equal(before) || len(node.calls) > 0 {
		t.Errorf("refused writes left the record %v and the calls %v", node.Record(), node.calls)
	}
}

func TestReadOnlyListenerHidesAddressesAndKeys(t *testing.T) {
	node, full := servingFourLines(t)
	node.change(func() { node.problems = []tidepool.Problem{{Kind: "wrong_key", Detail: "192.0.2.9 uses another key"}} })
	lan := connect(t, node.server().ReadOnlyHandler())
	for _, path := range []string{"/v1/status", "/v1/stats", "/v1/ranks", "/v1/questions", "/v1/history", "/v1/record", "/metrics"} {
		reply := send(t, lan, "GET", path, "")
		reply.want(t, 200)
		reply.lacks(t, "192.0.2.", node.file.Key.String())
	}
	send(t, lan, "GET", "/v1/status", "").want(t, 200, `"problems":[{"kind":"wrong_key"}]`)
	send(t, lan, "GET", "/v1/revision", "").want(t, 403)
	if status := must(full.Status(t.Context())); !reflect.DeepEqual(status, node.Status()) {
		t.Errorf("the full listener's status is %+v", status)
	}
}

func TestOperatorsCommands(t *testing.T) {
	node, client := servingFourLines(t)
	if err := client.AcceptLosses(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, step := range []tidepool.KeyStep{tidepool.KeyInstall, tidepool.KeyUse, tidepool.KeyRetire} {
		if keys := must(client.ChangeKey(t.Context(), step, "k")); len(keys) != 1 {
			t.Errorf("%s returned %v", step, keys)
		}
	}
	send(t, client, "POST", "/v1/keys/lose", `{"key": "k"}`).want(t, 404, "install, use and retire")
	send(t, client, "POST", "/v1/keys/use", `k`).want(t, 400)
	send(t, client, "POST", "/v1/keys/use", `{"key": "a", "key": "b"}`).want(t, 400)

	remote := httptest.NewRequest(http.MethodPost, "/v1/keys/install", strings.NewReader(`{"key": "k"}`)) // its RemoteAddr is not loopback
	remote.Header.Set("Authorization", "Bearer "+testToken)
	reply := httptest.NewRecorder()
	node.server().Handler().ServeHTTP(reply, remote)
	response{code: reply.Code, body: reply.Body.String()}.want(t, 403, "loopback")

	if want := []string{"accept losses", "install k", "use k", "retire k"}; !slices.Equal(node.calls, want) {
		t.Errorf("the node was told %q, want %q", node.calls, want)
	}
}

func TestRevision(t *testing.T) {
	node, client := servingFourLines(t)
	questions := must(mesh.ParseQuestions([]byte("[fields.ping_ms]\ntype = \"number\"\n")))
	signed := must(node.file.Sign(node.signer, 1, int64(firstEpoch+20), questions))
	send(t, client, "POST", "/v1/revision", questions.Text()).want(t, 400, "not signed")
	want := tidepool.RevisionReply{
		Revisions: tidepool.Revisions{Active: 0, Newest: 1, NewestFrom: int64(firstEpoch) + 20},
		Document:  string(signed.Document),
		Conflicts: []tidepool.Conflict{{Number: 1, Document: "lost"}},
	}
	if got := must(client.SubmitRevision(t.Context(), signed.Document)); !reflect.DeepEqual(got, want) {
		t.Errorf("submitting gave %+v, want %+v", got, want)
	}
	if got := must(client.Revision(t.Context())); !reflect.DeepEqual(got, want) {
		t.Errorf("reading gave %+v, want %+v", got, want)
	}
	if active := must(mesh.ParseQuestions([]byte(must(client.Questions(t.Context())).Text))); active.Digest() != node.file.Revision.Questions.Digest() {
		t.Errorf("the questions in force are\n%s", active.Text())
	}
	send(t, client, "GET", "/v1/questions", "").want(t, 200, `"unit":"Mbit/s"`, `"uplink_mbps":[1,2,4,6,8,10,13,16,18,20,25,30,40,50,70,100,150,250,500]`)
}

func TestPredict(t *testing.T) {
	node, client := servingFourLines(t)
	client.Token = ""
	got := must(client.Predict(t.Context(), "region_by_link", []byte(`{"uplink_mbps": 12}`)))
	if got.Class != "north" || !got.Certain || got.Epoch.ID != int64(firstEpoch) || !slices.Equal(got.Missing, []string{"loss"}) {
		t.Errorf("prediction is %+v", got)
	}
	const path = "/v1/models/region_by_link/predict"
	send(t, client, "POST", "/v1/models/weather/predict", `{}`).want(t, 404, "weather", "region_by_link")
	send(t, client, "POST", path, `{"uplink_mbps": -1}`).want(t, 400, "uplink_mbps")
	node.serve(node.result(firstEpoch+1, []mesh.Record{{}}, nil))
	send(t, client, "POST", path, `{}`).want(t, 409)
	node.refuse(firstEpoch + 4)
	send(t, client, "POST", path, `{}`).want(t, 503)
	send(t, client, "POST", path+"?epoch=59971690", `{}`).want(t, 200, `"class":"north"`)
}

func TestRanks(t *testing.T) {
	node, client := servingFourLines(t)
	node.change(func() { node.record = line(10, 7, "north") })
	ranks := must(client.Ranks(t.Context(), int64(firstEpoch)))
	var texts []string
	for _, rank := range ranks.Ranks {
		texts = append(texts, rank.Text)
	}
	if !slices.Contains(texts, "slower than 66–100% of routers in north") || len(ranks.Lapses) != 1 || ranks.Lapses[0].Field != "loss" {
		t.Errorf("ranks are %q and lapses %v", texts, ranks.Lapses)
	}
}

func TestUnknownPathsAndMethodsGetJSON(t *testing.T) {
	_, client := servingFourLines(t)
	send(t, client, "GET", "/v2/stats", "").want(t, 404, `{"error":`)
	reply := send(t, client, "DELETE", "/v1/record", "")
	reply.want(t, 405, `{"error":`)
	if got := reply.header.Get("Allow"); got != "GET, PUT, PATCH" {
		t.Errorf("Allow is %q", got)
	}
}

func TestClientNamesAServerThatIsNotANode(t *testing.T) {
	for _, body := range []string{"<html>", "{}"} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }))
		_, err := tidepool.Client{Addr: other.Listener.Addr().String()}.Stats(t.Context())
		if err == nil || !strings.Contains(err.Error(), "does not answer like a Tidepool node") {
			t.Errorf("a reply of %s gave %v", body, err)
		}
		other.Close()
	}
}

// Whatever a client sends, the reply is JSON, the node is not blamed, and a refused write changes nothing.
func FuzzRequests(f *testing.F) {
	node := newFakeNode(f)
	node.serve(node.result(firstEpoch, fourLines, nil))
	server := node.server()
	routes := slices.DeleteFunc(server.routes(false), func(r route) bool { return r.path == "/metrics" || r.path == "/v1/openapi.yaml" })
	handler := server.Handler()
	for i := range routes {
		f.Add(uint8(i), "epoch=59971690", `{"uplink_mbps": 3, "region": null}`)
		f.Add(uint8(i), "epoch=%zz", `{"key": "k"}`)
	}
	names := strings.NewReplacer("{name}", "region_by_link", "{step}", "use")
	f.Fuzz(func(t *testing.T, pick uint8, query, body string) {
		route := routes[int(pick)%len(routes)]
		request := httptest.NewRequest(route.method, names.Replace(route.path), strings.NewReader(body))
		request.URL.RawQuery, request.RemoteAddr = query, "127.0.0.1:1"
		request.Header.Set("Authorization", "Bearer "+testToken)
		before, reply := node.Record(), httptest.NewRecorder()
		handler.ServeHTTP(reply, request)
		if reply.Code >= 500 || !json.Valid(reply.Body.Bytes()) || reply.Code != 200 && !node.Record().Equal(before) {
			t.Errorf("%s %s: %d %s", route.method, route.path, reply.Code, reply.Body)
		}
	})
}

func BenchmarkGet(b *testing.B) {
	node := newFakeNode(b)
	node.file = must(mesh.Parse(mesh.Reference(16, testEpoch, mesh.NewKey())))
	node.serve(node.result(firstEpoch, node.randomLines(5000), nil))
	handler := node.server().Handler()
	for _, path := range []string{"/v1/stats", "/metrics"} {
		b.Run(path[1:], func(b *testing.B) {
			request := httptest.NewRequest(http.MethodGet, path, nil)
			b.ReportAllocs()
			for b.Loop() {
				reply := httptest.NewRecorder()
				reply.Body = nil
				handler.ServeHTTP(reply, request)
			}
		})
	}
	b.Run("uncached", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			must((&answerCache{schedule: testSchedule}).get(node.latest))
		}
	})
}
