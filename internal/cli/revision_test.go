package cli

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// The figures are the means of 40 real nodes with an epoch of 8 s, before and after each revision.
func TestPredictedTrafficIsNearWhatAMeshOf40Sent(t *testing.T) {
	second := sending{span: time.Second, bytes: 9600, exchanges: 13.2, answers: 0.25}
	current := tally.Sizes{Entry: 17, Half: 207, Candidate: 145}
	for revised, sent := range map[tally.Sizes]float64{{Entry: 50, Half: 620, Candidate: 420}: 16_862, {Entry: 9, Half: 11, Candidate: 11}: 6928} {
		if got := second.bytesWith(current, revised); math.Abs(got/sent-1) > 0.05 {
			t.Errorf("%+v: predicted %.0f B/s, and they sent %.0f", revised, got, sent)
		}
	}
}

func TestAYoungRouterIsWatchedAndAnOldOneAveraged(t *testing.T) {
	for uptime, wantRate := range map[float64]float64{2: 1000, 1000: 0.5} {
		status := tidepool.Status{EpochSeconds: 0.1, UptimeSeconds: uptime, Traffic: tidepool.Traffic{SentBytes: 500}}
		later := status
		later.UptimeSeconds, later.Traffic.SentBytes = uptime+1, 1500
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(later) }))
		seen, err := observe(t.Context(), io.Discard, &tidepool.Client{Addr: node.URL}, status)
		if node.Close(); err != nil || seen.bytes/seen.span.Seconds() != wantRate {
			t.Errorf("after %v s: got %+v, %v", uptime, seen, err)
		}
	}
}

func TestSigningWithoutANodeGoesByTheDraftAndTheClock(t *testing.T) {
	const questions, epoch = "fields.x.type = 'number'\n", time.Minute
	complete := func(text string, plan schedule) (schedule, error) {
		d, err := readDraft(Env{Stdin: strings.NewReader(text)}, []string{"-"})
		if err != nil {
			t.Fatal(err)
		}
		plan.follows = d.follows
		err = plan.completeFromDraft(mesh.Halved(epoch))
		return plan, err
	}
	for want, given := range map[time.Duration]*time.Duration{time.Hour: new(time.Hour), 0: new(time.Duration), 10 * epoch: nil} {
		plan, err := complete(followsPrefix+"3; keep this line\r\n"+questions, schedule{notice: given})
		if notice := time.Until(protocol.EpochID(plan.fromEpoch).End(epoch)); err != nil || plan.number != 4 || (notice-want).Abs() > epoch {
			t.Errorf("got %+v, in %v, %v; want it in %v", plan, notice, err, want)
		}
	}
	if _, err := complete(questions, schedule{}); !strings.Contains(fmt.Sprint(err), "give --number") {
		t.Errorf("a file that follows no known revision gave %v", err)
	}
	if plan, err := complete(questions, schedule{number: 7}); err != nil || plan.number != 7 || plan.fromEpoch == 0 {
		t.Errorf("got %+v, %v", plan, err)
	}
}

func TestANodeThatWasNamedMustAnswer(t *testing.T) {
	for args, want := range map[string]bool{"": true, "--http router:7441": false} {
		flags := flag.NewFlagSet("", flag.ContinueOnError)
		reader(flags)
		if err := flags.Parse(strings.Fields(args)); err != nil || awayFromNodes(flags, syscall.ECONNREFUSED) != want {
			t.Errorf("%q: want %v (%v)", args, want, err)
		}
	}
}

func TestADraftWithWhatARevisionCannotCarryIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, "init")
	file, err := os.ReadFile("mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	const questions = "[fields.x]\ntype = 'number'\n"
	for draft, refusal := range map[string]string{
		"min_group = 5\n" + questions:              "",
		string(file) + questions:                   "",
		"contacts = ['hub:7440']\n" + questions:    "line 1: contacts: a revision carries only",
		"\nTurn = 4\n" + questions:                 "line 2: turn: a revision carries only",
		"signers = []\n" + questions:               "signers: a revision carries only",
		"epoch = '9s'\nname = 'm'\n" + questions:   "epoch: a revision carries only",
		"turn = 4\n" + string(file) + questions:    "differs from mesh.toml",
		"turn = 'x'\n" + string(file) + questions:  "a revision carries only",
		string(file) + questions + "minimum = 1\n": "minimum",
	} {
		if err := os.WriteFile("new.toml", []byte(draft), 0o600); err != nil {
			t.Fatal(err)
		}
		out, code := runCommand(t, "revision", "sign", "new.toml", "--number", "1", "--from-epoch", "9")
		if (code == ExitOK) != (refusal == "") || !strings.Contains(out, refusal) {
			t.Errorf("%.40q gave exit %d: %s", draft, code, out)
		}
	}
}

func TestSigningDoesNotGoByANodeOfANamesake(t *testing.T) {
	file := &mesh.File{Name: "m", ID: "00000000000000aa", Epoch: time.Minute}
	for id, follows := range map[string]bool{file.ID: true, "00000000000000bb": false} {
		status := tidepool.Status{Mesh: file.Name, MeshID: id, Joined: true, MeshTime: time.Now(), Revision: tidepool.Revisions{Active: 4, Newest: 4}}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/status" {
				_ = json.NewEncoder(w).Encode(status)
				return
			}
			_ = json.NewEncoder(w).Encode(tidepool.Questions{Text: "fields.x.type = 'number'\n"})
		}))
		var plan schedule
		_, err := plan.completeFromNode(t.Context(), &tidepool.Client{Addr: node.URL}, file)
		if node.Close(); follows && (err != nil || plan.number != 5) || !follows && !strings.Contains(fmt.Sprint(err), "another mesh named") {
			t.Errorf("a node whose id is %s: %+v, %v", id, plan, err)
		}
	}
}

func TestARevisionBeginsAtTheFirstHalfEpochThatSparesEarlierIDs(t *testing.T) {
	for _, c := range []struct{ steps, given, date, first int64 }{
		{2, 1001, 1001, 1001}, {16, 1600, 200, 1600}, {16, 1601, 201, 1608}, {16, 1608, 201, 1608}, {5, 501, 201, 503}, {5, 504, 202, 505},
	} {
		epochs, plan := mesh.Schedule{Epoch: time.Minute, Step: time.Minute / time.Duration(c.steps)}, schedule{fromEpoch: c.given}
		if date := plan.date(epochs); date != c.date || int64(epochs.FirstFrom(date)) != c.first {
			t.Errorf("%+v: got the date %d, and epoch %d", c, date, epochs.FirstFrom(date))
		}
	}
}
