package live

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sourceOf(t testing.TB, settings string) mesh.Source {
	t.Helper()
	sources, err := mesh.ParseSources("[sources.s]\n" + settings)
	must(t, err)
	return sources[0]
}

func realClock() func() time.Duration {
	began := time.Now()
	return func() time.Duration { return time.Since(began) }
}

func (r Reading) String() string {
	switch {
	case r.Failed():
		return "failed: " + r.Err.Error()
	case r.Err != nil:
		return "waiting"
	}
	return r.Text
}

func TestValuesFollowFromReplies(t *testing.T) {
	for _, c := range []struct {
		name, field string
		steps       []string // a reply, then the value; replies come 10 s apart
	}{
		{"text keeps its spelling", `json = "v"`, []string{`{"v": 24.10}`, "24.10", `{"v": null}`, "failed: v is null", `{}`, "failed: the reply lacks v"}},
		{"arithmetic", `json = "q", over = 255, times = -1, plus = 1`, []string{`{"q": 255}`, "0", `{"q": "204"}`, "0.2", `{"q": "n/a"}`, `failed: q is "n/a", which is no number`}},
		{"no NaN", `series = "n", times = 2`, []string{"n NaN\n", `failed: n is "NaN", which is no number`}},
		{"several need a word", `json = "*"`, []string{`[1, 2]`, "failed: * matches 2 values; narrow it, or say how to combine them"}},
		{"sum", `json = "*", combine = "sum"`, []string{`[true, false, 2]`, "3", `[]`, "0"}},
		{"mean", `json = "*", combine = "mean"`, []string{`[1, 2]`, "1.5", `[]`, "waiting"}},
		{"min", `json = "*", combine = "min"`, []string{`[-1, -2]`, "-2"}},
		{"max", `json = "*", combine = "max"`, []string{`[-1, -2]`, "-1"}},
		{"count", `json = "*", combine = "count"`, []string{`[{}, null]`, "2"}},
		{"rate", `rate = true`, []string{"100", "waiting", "300", "20", "300", "0"}},
		{"wrap", `rate = true`, []string{"4294966296", "waiting", "4294967196", "90", "900", "100"}},
		{"signed wrap", `rate = true`, []string{"2147482648", "waiting", "2147483548", "90", "-2147482748", "100"}},
		{"reset", `rate = true`, []string{"4000000000", "waiting", "4000001000", "100", "7", "100", "57", "5"}},
		{"reset of 64 bits", `rate = true`, []string{"1e10", "waiting", "2e10", "1e+09", "1.9e10", "1e+09"}},
		{"a rate is carried once", `rate = true`, []string{"50", "waiting", "90", "4", "9", "4", "8", "waiting", "18", "1"}},
		{"a failure forgets", `rate = true`, []string{"0", "waiting", "", "failed: the reply is empty", "50", "waiting", "60", "1"}},
		{"stations come and go", `json = "*", rate = true, combine = "sum"`, []string{
			`{"a": 1000, "b": 5000}`, "waiting", `{"a": 1100, "b": 5200}`, "30", `{"c": 9000, "a": 1200}`, "10", `{"a": 1300, "c": 9050}`, "15", `{}`, "0",
		}},
		{"share of two rates", `json = "lost", over = ["lost", "sent"], rate = true`, []string{
			`{"lost": 500, "sent": 500}`, "waiting", `{"lost": 510, "sent": 590}`, "0.1", `{"lost": 510, "sent": 590}`, "waiting",
			`{"lost": 511}`, "failed: the reply lacks sent",
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			file, now := filepath.Join(t.TempDir(), "reply"), time.Duration(0)
			r := NewReader(sourceOf(t, fmt.Sprintf("file = %q\nfields.f = {%s}", file, c.field)), func() time.Duration { return now })
			for i := 0; i < len(c.steps); i += 2 {
				now += 10 * time.Second
				must(t, os.WriteFile(file, []byte(c.steps[i]), 0o600))
				if got := r.Read(t.Context()).Reading(0).String(); got != c.steps[i+1] {
					t.Errorf("%s gave %q, want %q", c.steps[i], got, c.steps[i+1])
				}
			}
		})
	}
}

func TestNoWrapOrResetMakesASpike(t *testing.T) {
	random := rand.New(rand.NewPCG(68, 0))
	for range 200 {
		pace := math.Pow(10, 1+7*random.Float64()) // up to 800 Mbit/s
		c := counter{value: random.Float64() * wrap}
		for range 200 {
			rate, reset := pace*(1+0.9*random.Float64()), random.IntN(20) == 0
			value := math.Mod(c.value+10*rate, wrap)
			if reset {
				value = 10 * rate * random.Float64()
			}
			exact := !reset && c.basis == measured && c.rate >= pace
			c = c.next(value, c.at+10*time.Second)
			if c.rate < 0 || c.rate > 4*2*pace || exact && math.Abs(c.rate/rate-1) > 1e-6 {
				t.Fatalf("a counter that grew by %g a second (reset: %v) gave %+v", rate, reset, c)
			}
		}
	}
}

func TestABrokenSourceFailsSoonWithItsCause(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/good":
			fmt.Fprint(w, "7\n")
		case "/moved":
			http.Redirect(w, r, "/good", http.StatusFound)
		case "/short":
			w.Header().Set("Content-Length", "9")
			fmt.Fprint(w, "7\n")
		case "/headers":
			w.Header().Set("Long", strings.Repeat("x", 1<<20))
		case "/slow":
			fmt.Fprint(w, "7\n")
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	stale := filepath.Join(t.TempDir(), "stale")
	must(t, os.WriteFile(stale, []byte("7"), 0o600))
	must(t, os.Chtimes(stale, time.Time{}, time.Now().Add(-time.Hour)))
	const short = "\ntimeout = '300ms'"
	url := func(path string) string { return fmt.Sprintf("url = %q", server.URL+path) }
	for place, want := range map[string]string{
		url("/good"): "7", url("/moved"): "status 302", url("/short"): "unexpected EOF", url("/headers"): "failed: ",
		url("/slow") + short:                                 "within its timeout of 300ms",
		fmt.Sprintf("file = %q\nmax_age = '2h'", stale):      "7",
		fmt.Sprintf("file = %q\nmax_age = '1m'", stale):      "more than its max_age of 1m0s",
		fmt.Sprintf("file = %q", stale+"r"):                  "no such file",
		fmt.Sprintf("file = %q", filepath.Dir(stale)):        "is a directory",
		"command = ['echo', '7']":                            "7",
		"command = 'echo 7; echo noise >&2'":                 "7",
		"command = ['no-such-program']":                      "not found",
		`command = 'echo 7; printf "no\033[2J" >&2; exit 4'`: `exit status 4, saying "no\x1b[2J"`,
		"command = 'echo 7; kill -9 $$'":                     "signal: killed",
		"command = 'echo 7; sleep 600'" + short:              "within its timeout",
		"command = 'exec >&-; sleep 600'" + short:            "within its timeout",
		"command = 'yes >&2'":                                "the command ended",
		"command = 'yes $(printf %999s x)'\ntimeout = '1m'":  "limit of 4 MiB",
	} {
		got := NewReader(sourceOf(t, place+"\nfields.f = {}"), realClock()).Read(t.Context()).Reading(0).String()
		if want == "7" && got != want || !strings.Contains(got, want) {
			t.Errorf("%s: got %.200q, want %q", place, got, want)
		}
	}
}

// The pipe ends only once every process that holds it has.
func TestACommandLeavesNothingRunning(t *testing.T) {
	for _, ending := range []string{"echo 7", "sleep 600"} {
		pipe := filepath.Join(t.TempDir(), "pipe")
		must(t, syscall.Mkfifo(pipe, 0o600))
		closed := make(chan error)
		go func() {
			_, err := os.ReadFile(pipe)
			closed <- err
		}()
		command := fmt.Sprintf("exec 3>%s; sleep 600 >/dev/null & %s", pipe, ending)
		NewReader(sourceOf(t, fmt.Sprintf("command = %q\ntimeout = '2s'\nfields.f = {}", command)), realClock()).Read(t.Context())
		select {
		case err := <-closed:
			must(t, err)
		case <-time.After(time.Minute):
			t.Fatalf("%s left a process", command)
		}
	}
}

func TestAReadThatHangsInTheKernelIsNotRepeated(t *testing.T) {
	pipe := filepath.Join(t.TempDir(), "pipe")
	must(t, syscall.Mkfifo(pipe, 0o600)) // opening it hangs until it has a writer
	r := NewReader(sourceOf(t, fmt.Sprintf("file = %q\ntimeout = '100ms'\nfields.f = {}", pipe)), realClock())
	for _, want := range []string{"within its timeout", "still hangs", "still hangs"} {
		if got := r.Read(t.Context()).Reading(0).String(); !strings.Contains(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	writer, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	must(t, err)
	must(t, writer.Close())
	must(t, os.Remove(pipe))
	must(t, os.WriteFile(pipe, []byte("7"), 0o600))
	for deadline := time.Now().Add(time.Minute); r.Read(t.Context()).Reading(0).Text != "7"; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the source never recovered")
		}
	}
}

func TestAFailedSourceIsRetriedSoonAndAnUnwantedOneNotRead(t *testing.T) {
	file := filepath.Join(t.TempDir(), "reply")
	synctest.Test(t, func(t *testing.T) {
		now, reads := realClock(), ""
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
		defer cancel()
		wanted := func() bool { return now() >= 10*time.Second && now() < 90*time.Minute }
		NewReader(sourceOf(t, fmt.Sprintf("file = %q\nevery = '1h'\nfields.f = {}", file)), now).Run(ctx, wanted, func(r Report) {
			reads += fmt.Sprint(now(), ":", r.Err == nil, " ")
			if now() > 15*time.Second {
				must(t, os.WriteFile(file, []byte("7"), 0o600))
			}
		})
		if want := "10s:false 11s:false 13s:false 17s:false 25s:true 1h0m25s:true "; reads != want {
			t.Errorf("got %s, want %s", reads, want)
		}
	})
}

func TestTheBoardCountsOnlyWhatTheQuestionsAllow(t *testing.T) {
	const number = "type = 'number'\nmin = 0\n"
	active, err := mesh.ParseQuestions([]byte("[fields.up]\nunit = 'kbit/s'\n" + number + "[fields.Load]\nmax_age = '1h'\n" + number +
		"[fields.signal]\n" + number + "[fields.clients]\n" + number))
	must(t, err)
	coming, err := mesh.ParseQuestions([]byte("[fields.zone]\ntype = 'category'\nvalues = ['A5']"))
	must(t, err)
	b := NewBoard([]mesh.Source{sourceOf(t, "file = 'x'\nfields = {clinets = {}, load = {}, signal = {}, up = {unit = 'Mbit/s'}, zone = {}}")})
	stored := mesh.NewRecord(map[string]mesh.Value{"Load": mesh.Number(9), "clients": mesh.Number(3)})
	expect := func(wantRecord string, wantStatus ...string) {
		t.Helper()
		record, err := b.Over(stored, active, coming).MarshalJSON()
		must(t, err)
		fields, problems := b.Status(time.Minute, active, coming)
		status := fmt.Sprint(fields, problems)
		for _, want := range wantStatus {
			if string(record) != wantRecord || !strings.Contains(status, want) {
				t.Errorf("got %s and %s\nwant %s and %s", record, status, wantRecord, want)
			}
		}
	}
	expect(`{"clients":3}`, "Load s waiting", `unused <nil> 0 the mesh has no such field; did you mean "clients"?`, "] []")

	b.Post(0, Report{At: time.Second, Readings: []Reading{{Text: "1"}, {Text: "0.5"}, {Text: "-70"}, {Text: "8"}, {Text: "a5"}}})
	expect(`{"Load":0.5,"clients":3,"zone":"A5"}`, "Load s read 0.5 59", "signal counts as missing: source s: -70 is below the minimum",
		"gives it in Mbit/s, and the field's unit is kbit/s")
	for uptime, counts := range map[time.Duration]bool{time.Hour: true, time.Hour + time.Minute: false} {
		now := mesh.Moment{Time: time.Unix(1799600000, 0), Uptime: uptime}
		if active.Current(b.Over(stored, active).Dated(now), now.Time).Has("Load") != counts {
			t.Errorf("with a max_age of an hour, after %v: counts is not %v", uptime, counts)
		}
	}

	b.Post(0, Report{Err: io.ErrClosedPipe})
	expect(`{"clients":3}`, "[{source_failed source s: io: read/write on closed pipe. Missing meanwhile: Load, signal, up, zone}]")
}
