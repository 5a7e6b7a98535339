package demo

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// row matches a served figure in the demo's table, with its value and margin as groups.
func row(name string, truth float64) string {
	return fmt.Sprintf(`(?m)%s +(\S+) ± (\S+) +%s$`, name, regexp.QuoteMeta(fmt.Sprint(truth)))
}

// checkRow wants the truth within the margin, and the margin within 1%. They are printed to six digits and to two.
func checkRow(t *testing.T, groups []string, truth float64) {
	t.Helper()
	if groups == nil {
		t.Fatalf("no row has an answer for the truth %v", truth)
	}
	var value, margin float64
	_, err := fmt.Sscan(groups[1]+" "+groups[2], &value, &margin)
	if off := math.Abs(value - truth); err != nil || !(off <= 1.05*margin+5e-6*truth && off <= truth/100 && margin <= 1.05*truth/100) {
		t.Errorf("%s (%v)", groups[0], err)
	}
}

// excusedAMiss reports whether the demo took its nodes' word for a pause, which no test of a calm mesh does.
func excusedAMiss(screen fmt.Stringer) bool {
	return strings.Contains(screen.String(), "some nodes were paused")
}

func TestDemoShowsTheTruthAndLeavesNothingBehind(t *testing.T) {
	testenv.Punctual(t)
	csv, program, scratch := filepath.Join(t.TempDir(), "lines.csv"), testenv.Tidepool(t), t.TempDir()
	if err := os.WriteFile(csv, []byte("speed,town\n10,Ash\n20,Ash\n,Elm\n60,Elm\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TMPDIR", scratch)
	var out bytes.Buffer
	if err := Run(t.Context(), Options{Program: program, Records: csv, Answers: 2}, &out); err != nil || excusedAMiss(&out) {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, want := range []string{`routers +4 ± 0 +4\n`, `4 of 4 nodes answered; the bounds of 4`} {
		if !regexp.MustCompile(want).Match(out.Bytes()) {
			t.Errorf("no match for %q in\n%s", want, &out)
		}
	}
	for name, truth := range map[string]float64{"speed mean": 30, "town = Elm": 0.5} {
		checkRow(t, regexp.MustCompile(row(name, truth)).FindStringSubmatch(out.String()), truth)
	}
	if conn, err := net.Dial("tcp", regexp.MustCompile(`--http (\S+)`).FindStringSubmatch(out.String())[1]); err == nil {
		t.Error("a node still listens", conn.Close())
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestChurnedNodesLeaveTheAnswer(t *testing.T) {
	testenv.Punctual(t)
	t.Parallel()
	var out bytes.Buffer
	err := Run(t.Context(), Options{Program: testenv.Tidepool(t), Nodes: 20, Churn: 0.1, Answers: 3}, &out)
	if err != nil || excusedAMiss(&out) || !regexp.MustCompile(`routers +1[89] ± 0 +1[89]\n`).Match(out.Bytes()) {
		t.Errorf("%v\n%s", err, &out)
	}
}

func TestInterruptIsNoFailure(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Run(ctx, Options{Program: testenv.Tidepool(t), Nodes: 2}, io.Discard); err != nil {
		t.Error(err)
	}
}

func TestBadOptionsNameTheCause(t *testing.T) {
	for want, o := range map[string]Options{
		"1 to 5000 nodes":       {Nodes: MaxNodes + 1},
		"from 0 to 0.5":         {Churn: 5},
		"epoch":                 {Epoch: time.Millisecond},
		"must be half":          {Engine: mesh.Mixers, Step: time.Second},
		"whole number of times": {Engine: mesh.Seats, Step: 3 * time.Second},
		"no-such.csv":           {Records: "no-such.csv"},
	} {
		if err := Run(t.Context(), o, io.Discard); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnswerForOtherRecordsIsCaught(t *testing.T) {
	source, err := openRecords(Options{})
	if err != nil {
		t.Fatal(err)
	}
	layout := tally.LayoutOf(source.questions)
	var records []mesh.Record
	sum := layout.NewVector()
	for node := range 1000 {
		records = append(records, generate(node))
		sum.AddEntry(layout.Entry(generate(node), time.Time{}))
	}
	figures := layout.Figures(tally.Totals{Candidate: sum.Candidate(1), Bound: tally.Gap{0.25, 0.25, 0.25, 0.25}})
	wrong := func() bool {
		return slices.ContainsFunc(compare(factsOf(source.questions, records), figures), line.wrong)
	}
	if wrong() {
		t.Error("the right answer was called wrong")
	}
	if records[0] = records[0].With("loss", mesh.Number(0.5), time.Time{}); !wrong() {
		t.Error("one changed value went unnoticed")
	}
}

func TestTheDemoRunsOnSeats(t *testing.T) {
	testenv.Punctual(t)
	t.Parallel()
	var out bytes.Buffer
	err := Run(t.Context(), Options{Program: testenv.Tidepool(t), Nodes: 20, Engine: mesh.Seats, Step: 800 * time.Millisecond, Answers: 4}, &out)
	if err != nil || excusedAMiss(&out) {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, want := range []string{`An epoch ends every 800ms`, `routers +20 ± 0 +20\n`, `20 of 20 nodes answered; the bounds of 20`, `round +2 `} {
		if !regexp.MustCompile(want).Match(out.Bytes()) {
			t.Errorf("no match for %q in\n%s", want, &out)
		}
	}
}
