package cli

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/testenv"
)

func TestAFollowedQuestionThatCannotBeAnsweredEndsAndSaysWhy(t *testing.T) {
	const ok, large = tidepool.StatusOK, tidepool.StatusTooLarge
	for name, c := range map[string]struct {
		answers     []string
		cause, says string
		code        int
		stops       bool
	}{
		"always too large":      {[]string{large, large, large, large, large}, "", "more groups", ExitFailure, true},
		"too large for a while": {[]string{ok, large, large, large, large, ok}, "", "is too large for epoch", ExitOK, false},
		"void":                  {[]string{ok, ok}, "revision 2 has left", "revision 2 has left", ExitFailure, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var polls atomic.Int64
			var stopped atomic.Bool
			asked := func(n int64) tidepool.Ask {
				a := tidepool.Ask{ID: "1", State: tidepool.AskRunning, ForSeconds: 60, First: tidepool.Epoch{End: time.Time{}.Add(time.Hour)}}
				a.Answer = &tidepool.AskAnswer{Heading: tidepool.Heading{Status: c.answers[n], Epoch: tidepool.Epoch{ID: n}}, Rows: []tidepool.AskRow{{}}}
				if int(n) == len(c.answers)-1 {
					a.State, a.Cause = tidepool.AskEnded, c.cause
				}
				return a
			}
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var reply any = asked(0)
				switch {
				case r.URL.Path == "/v1/status":
					reply = tidepool.Status{}
				case r.Method == http.MethodGet:
					reply = asked(polls.Add(1) - 1)
				case r.Method == http.MethodDelete:
					stopped.Store(true)
				}
				_ = json.NewEncoder(w).Encode(reply)
			}))
			defer node.Close()
			dir := t.TempDir()
			if err := os.WriteFile(filepath.Join(dir, "token"), []byte(strings.Repeat("0", 64)), 0o600); err != nil {
				t.Fatal(err)
			}
			out, code := runCommand(t, "ask", "--signed", "-", "--http", node.URL, "--data", dir)
			if code != c.code || !strings.Contains(out, c.says) || stopped.Load() != c.stops {
				t.Errorf("exit %d, stopped %v:\n%s", code, stopped.Load(), out)
			}
		})
	}
}

// askUnanswered gives a question to a node whose replies to that are lost, and counts the requests by their method.
func askUnanswered(t *testing.T) (out string, code int, posts, others int64) {
	t.Helper()
	var given, rest atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			given.Add(1)
			panic(http.ErrAbortHandler)
		}
		rest.Add(1)
		http.NotFound(w, r)
	}))
	defer node.Close()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "token"), []byte(strings.Repeat("0", 64)), 0o600); err != nil {
		t.Fatal(err)
	}
	out, code = runCommand(t, "ask", "--signed", "-", "--http", node.URL, "--data", dir)
	return out, code, given.Load(), rest.Load()
}

func TestAQuestionWhoseReplyIsLostIsSaidToBeRunningAndNotGivenAgain(t *testing.T) {
	if out, code, posts, _ := askUnanswered(t); posts != 1 || code != ExitUnknown || !strings.Contains(out, "ask --list") {
		t.Errorf("given %d times, exit %d:\n%s", posts, code, out)
	}
}

func TestOpenAQuestionWhoseReplyIsLostIsFollowedOrStopped(t *testing.T) {
	var failure error
	if _, _, _, others := askUnanswered(t); others == 0 {
		failure = errors.New("the command ends without another request")
	}
	testenv.KnownBug(t, 3413, failure)
}
