package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api/browsertest"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

var sixteenSteps = mesh.Schedule{Epoch: testEpoch, Step: testEpoch / 16}

func TestAnAnswersTimesAndItsAgeFollowTheStep(t *testing.T) {
	node, end := newFakeNode(t), time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC).Add(3*sixteenSteps.Step)
	r := node.result(sixteenSteps.EndedBy(end), fourLines, nil)
	r.Partition, r.Since = true, r.Epoch-3
	node.latest, node.now = r, end.Add(2*time.Second) // the history has not been given it
	a := AnswerOf(r, sixteenSteps)
	if !a.Epoch.End.Equal(end) || !a.Epoch.Start.Equal(end.Add(-testEpoch)) || !a.Scope.Since.Equal(end.Truncate(time.Hour)) {
		t.Errorf("got %+v", a.Heading)
	}
	got := httptest.NewRecorder()
	server := NewServer(Config{Node: node, Schedule: sixteenSteps, History: node.history, Log: quiet})
	server.Handler().ServeHTTP(got, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for line := range strings.Lines(got.Body.String()) {
		if strings.HasPrefix(line, "tidepool_answer_age_seconds") && strings.HasSuffix(line, " 2\n") {
			return
		}
	}
	t.Errorf("the age is not 2 s in\n%s", got.Body)
}

func TestWithholdingWaitsForTheEndOfEveryStep(t *testing.T) {
	end := sixteenSteps.End(sixteenSteps.EndedBy(time.Now())/8*8 + 3)
	if left := fixedFor(end.Add(-testEpoch/40), 0, sixteenSteps); left < testEpoch/40 || left > testEpoch/24 {
		t.Errorf("once the record is fixed it waits %v", left)
	}
	if left := fixedFor(end.Add(-testEpoch/25), 0, sixteenSteps); left > 0 {
		t.Errorf("before that it waits %v", left)
	}
}

func TestPageFetchesTheHistoryOnlyTwiceAnEpoch(t *testing.T) {
	t.Parallel()
	const steps, first = 8, firstEpoch / 8 * 8
	node := newFakeNode(t)
	node.adjust = func(s *tidepool.Status) { s.EpochSeconds, s.StepSeconds = steps, 1 }
	var fetched atomic.Int32
	handler := node.server().ReadOnlyHandler()
	node.serve(node.result(first, node.randomLines(101), nil))
	page := browsertest.Open(t, "http://"+listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/history" {
			fetched.Add(1)
		}
		handler.ServeHTTP(w, r)
	}))+"/")
	for i := range protocol.EpochID(steps) {
		node.serve(node.result(first+i, node.randomLines(101+int(i)), nil))
		page.Holds(fmt.Sprintf(`document.getElementById("health")?.textContent.includes("%d,")`, first+i))
	}
	if fetched.Load() != 2 {
		t.Errorf("it was fetched %d times", fetched.Load())
	}
}
