package api

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/year"
)

const (
	testEpoch   = time.Minute
	testToken   = "open-sesame"
	firstUptime = 2 * time.Hour
	// firstEpoch ends at 2027-01-05T12:05:00Z.
	firstEpoch protocol.EpochID = 59971690
)

var quiet = slog.New(slog.DiscardHandler)

// fakeNode stands in for the protocol and the disk. Records, sums and signatures are the real ones.
type fakeNode struct {
	file    *mesh.File
	signer  mesh.SigningKey
	history *history.History

	mu  sync.Mutex
	now time.Time
	// started is by mesh time. Until the first answer sets it, the uptime stands still.
	started  time.Time
	latest   *protocol.Result
	results  map[protocol.EpochID]*protocol.Result // nil for a refused epoch
	record   mesh.Record
	privacy  mesh.Privacy
	newest   *mesh.Revision
	problems []tidepool.Problem
	diskErr  error
	asks     []protocol.Run
	turn     *tidepool.Gossip
	// adjust changes the status of a healthy, counted router.
	adjust func(*tidepool.Status)
	calls  []string
}

func newFakeNode(t testing.TB) *fakeNode {
	t.Helper()
	signer := mesh.NewSigningKey()
	file := must(mesh.Parse(mesh.Template("lanternmesh", mesh.NewKey(), testEpoch, nil, signer.Signer())))
	return &fakeNode{
		file: file, signer: signer, history: history.New(testEpoch), newest: file.Revision,
		now: firstEpoch.End(testEpoch), results: map[protocol.EpochID]*protocol.Result{},
		record: line(18.5, 0.002, "north"),
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func line(uplink, loss float64, region string) mesh.Record {
	return mesh.NewRecord(map[string]mesh.Value{
		"uplink_mbps": mesh.Number(uplink), "loss": mesh.Number(loss), "region": mesh.Category(region),
	})
}

// fourLines has a mean uplink of 25 and a variance of 125.
var fourLines = []mesh.Record{line(10, 0, "north"), line(20, 0, "north"), line(30, 0, "north"), line(40, 0, "south")}

func (n *fakeNode) randomLines(count int) []mesh.Record {
	random := rand.New(rand.NewPCG(1, 2))
	regions := n.file.Revision.Questions.Field("region").Values
	records := make([]mesh.Record, count)
	for i := range records {
		region := regions[min(random.IntN(len(regions)), random.IntN(len(regions)))]
		records[i] = line(math.Exp(3+1.2*random.NormFloat64()), min(1, math.Exp(-7+1.5*random.NormFloat64())), region)
	}
	return records
}

func sumOf(layout *tally.Layout, records []mesh.Record) *tally.Vector {
	v := layout.NewVector()
	for _, record := range records {
		v.AddEntry(layout.Entry(record, time.Time{}))
	}
	return v
}

// result claims the totals of some records, with a bound that also holds if the doubtful ones are added.
func (n *fakeNode) result(e protocol.EpochID, claimed, doubt []mesh.Record) *protocol.Result {
	layout := tally.LayoutOf(n.file.Revision.Questions)
	totals := tally.Totals{Candidate: sumOf(layout, claimed).Candidate(1)}
	totals.Bound = must(layout.ParseCandidate(totals.Candidate)).Residual(sumOf(layout, slices.Concat(claimed, doubt)), 1)
	return &protocol.Result{Epoch: e, Revision: n.file.Revision, Side: 0xab, Totals: totals}
}

// serve makes r the newest result, 6 s after its epoch's end.
func (n *fakeNode) serve(r *protocol.Result) {
	now := r.Epoch.End(testEpoch).Add(6 * time.Second)
	n.change(func() {
		n.started = cmp.Or(n.started, now.Add(-firstUptime))
		n.history.SetClock(now, now.Sub(n.started))
		n.history.Add(AnswerOf(r, testSchedule), r.Revision.Questions)
		n.latest, n.results[r.Epoch], n.now = r, r, now
	})
}

// leap sets all clocks, which ends the answer.
func (n *fakeNode) leap(by time.Duration) {
	n.change(func() { n.latest, n.now, n.started = nil, n.now.Add(by), n.started.Add(by) })
}

// refuse moves on to 6 s after the end of an epoch that has no result.
func (n *fakeNode) refuse(e protocol.EpochID) {
	n.change(func() { n.latest, n.results[e], n.now = nil, nil, e.End(testEpoch).Add(6*time.Second) })
}

func (n *fakeNode) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *fakeNode) refusal() protocol.Refusal {
	return protocol.Refusal{Epoch: protocol.EndedBy(n.now, testEpoch), Reason: protocol.ReasonUnfinished, RetryIn: 2500 * time.Millisecond}
}

func (n *fakeNode) Latest() (result *protocol.Result, refusal protocol.Refusal) {
	n.change(func() { result, refusal = n.latest, n.refusal() })
	return result, refusal
}

func (n *fakeNode) ResultFor(e protocol.EpochID) (result *protocol.Result, refusal protocol.Refusal, known bool) {
	n.change(func() { result, known = n.results[e]; refusal = n.refusal() })
	return result, refusal, known
}

func (n *fakeNode) MeshTime() (now time.Time) {
	n.change(func() { now = n.now })
	return now
}

func (n *fakeNode) Status() tidepool.Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	status := tidepool.Status{
		Mesh: n.file.Name, Version: "test", NodeID: "1", Listen: "192.0.2.1:7440", UptimeSeconds: firstUptime.Seconds(),
		EpochSeconds: testEpoch.Seconds(), MeshTime: n.now, Joined: true, Counted: true, Links: []string{"192.0.2.2:7440"},
		Traffic: tidepool.Traffic{SentBytes: 1_000_000}, Rejected: map[string]uint64{"wrong_key": 3}, LastPass: &tidepool.Pass{Outcome: "ok"},
		Keys: []tidepool.Key{{Fingerprint: n.file.Key.String(), InUse: true}}, Problems: n.problems,
	}
	if !n.started.IsZero() {
		status.UptimeSeconds = n.now.Sub(n.started).Seconds()
	}
	if n.adjust != nil {
		n.adjust(&status)
	}
	return status
}

func (n *fakeNode) Gossip() (turn tidepool.Gossip, ok bool) {
	n.change(func() {
		if ok = n.turn != nil; ok {
			turn = *n.turn
		}
	})
	return turn, ok
}

func (n *fakeNode) Record() (record mesh.Record) {
	n.change(func() { record = n.record })
	return record
}

func (n *fakeNode) Unready() error { return nil }

func (n *fakeNode) PutRecord(object []byte) (mesh.Record, error) {
	return n.store(mesh.Record{}, object)
}

func (n *fakeNode) PatchRecord(object []byte) (mesh.Record, error) {
	return n.store(n.Record(), object)
}

func (n *fakeNode) SpareRecord() (mesh.Record, error)  { return mesh.Record{}, ErrNoSpare }
func (n *fakeNode) RestoreSpare() (mesh.Record, error) { return n.SpareRecord() }

func (n *fakeNode) store(base mesh.Record, object []byte) (mesh.Record, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	record, err := n.file.Revision.Questions.Patch(base, object, n.now)
	if err != nil {
		return record, Invalid(err)
	}
	if n.diskErr == nil {
		n.record = record
	}
	return record, n.diskErr
}

func (n *fakeNode) AcceptLosses() error {
	n.change(func() { n.calls = append(n.calls, "accept losses") })
	return nil
}

func (n *fakeNode) ChangeKey(step tidepool.KeyStep, key string) error {
	n.change(func() { n.calls = append(n.calls, fmt.Sprint(step, " ", key)) })
	return nil
}

func (n *fakeNode) Revisions() (active, newest *mesh.Revision) {
	n.change(func() { newest = n.newest })
	return n.file.Revision, newest
}

func (n *fakeNode) Conflicts() []*mesh.Revision {
	return []*mesh.Revision{{Number: 1, Document: []byte("lost")}}
}

func (n *fakeNode) SubmitRevision(document []byte) error {
	revision, err := n.file.Verify(document)
	if err == nil {
		n.change(func() { n.newest = revision })
	}
	return Invalid(err)
}

func tokenOf(text string) func() (string, error) {
	return func() (string, error) { return text, nil }
}

func (n *fakeNode) server() *Server {
	return NewServer(Config{Node: n, Schedule: testSchedule, Token: tokenOf(testToken + "\n"), History: n.history, Year: year.New(nil, "", testEpoch), Log: quiet})
}

// connect serves handler and returns a client that fails the test on any reply that openapi.yaml does not allow.
func connect(t *testing.T, handler http.Handler) tidepool.Client {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return tidepool.Client{Addr: server.URL, Token: testToken, HTTP: &http.Client{Transport: conforming{t, server.Client().Transport}}}
}

type response struct {
	code   int
	header http.Header
	body   string
}

// send makes a request as curl would, with the client's token if it has one.
func send(t *testing.T, c tidepool.Client, method, path, body string) response {
	t.Helper()
	request := must(http.NewRequestWithContext(t.Context(), method, c.Addr+path, strings.NewReader(body)))
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	reply, err := c.HTTP.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	return response{reply.StatusCode, reply.Header, string(must(io.ReadAll(reply.Body)))}
}

func (r response) want(t *testing.T, code int, parts ...string) {
	t.Helper()
	if r.code != code {
		t.Errorf("status %d, want %d: %s", r.code, code, r.body)
	}
	for _, part := range parts {
		if !strings.Contains(r.body, part) {
			t.Errorf("the reply lacks %s:\n%s", part, r.body)
		}
	}
}

func (r response) lacks(t *testing.T, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if strings.Contains(r.body, part) {
			t.Errorf("the reply holds %s:\n%s", part, r.body)
		}
	}
}

var testSchedule = mesh.Halved(testEpoch)
