package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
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
