package cli

import (
	"context"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// lateNode listens from a moment on, and then refuses to answer.
type lateNode struct{ upAt time.Time }

func (n lateNode) RoundTrip(*http.Request) (*http.Response, error) {
	if time.Now().Before(n.upAt) {
		return nil, syscall.ECONNREFUSED
	}
	const refusal = `{"status": "not_converged", "reason": "starting"}`
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(refusal))}, nil
}

func TestWaitingSaysWhenTheNodeHasComeUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var said strings.Builder
		client := &tidepool.Client{Addr: defaultHTTP, HTTP: &http.Client{Transport: lateNode{time.Now().Add(time.Second)}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := (&stats{env: Env{Stderr: &said}, client: client}).wait(ctx)
		lines := strings.Split(strings.TrimSpace(said.String()), "\n")
		if err == nil || len(lines) != 2 || !strings.Contains(lines[0], "no node is listening") || !strings.Contains(lines[1], "starting") {
			t.Errorf("got %v after %q", err, lines)
		}
	})
}

func TestStatsNamesTheFieldsThatAreRefusedForLackOfTheDate(t *testing.T) {
	questions, err := mesh.ParseQuestions([]byte("fields.loss = {type = 'number', max_age = '72h'}\nfields.ping = {type = 'number', max_age = '72h'}\nfields.tilt = {type = 'number'}"))
	if err != nil {
		t.Fatal(err)
	}
	answer := new(tidepool.Answer)
	answer.Fields = map[string]tidepool.FieldFigures{"loss": {}, "ping": {Count: tidepool.Number{Served: true}}, "tilt": {}}
	for year, noted := range map[int]bool{1970: true, 2027: false} {
		var said strings.Builder
		answer.Epoch.End = time.Date(year, 1, 2, 0, 0, 0, 0, time.UTC)
		if err := (report{answer: answer, questions: questions}).print(&said); err != nil || strings.Contains(said.String(), "until the clocks are set: loss\n") != noted {
			t.Errorf("in %d: %v\n%s", year, err, &said)
		}
	}
}
