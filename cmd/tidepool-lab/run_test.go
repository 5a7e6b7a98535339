package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/rig"
	"tidepool.example/tidepool/internal/testenv"
)

// faultLog says that machine 0 was paused at some moment of each stall, and ran again by its end.
func faultLog(t *testing.T, stalls []testenv.Stall) string {
	var text []byte
	for _, s := range stalls {
		text = fmt.Appendf(text, "%.3f %.3f pause 0\n%.3[2]f %.3[2]f resume 0\n", float64(s.From.UnixMilli())/1000, float64(s.Until.UnixMilli())/1000)
	}
	path := filepath.Join(t.TempDir(), "faults")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestRealProcessesKeepThePromisesUnderFaults(t *testing.T) {
	testenv.Long(t)
	testenv.NeedRoot(t)
	_, err := os.Stat("/dev/net/tun")
	testenv.Need(t, err == nil, "/dev/net/tun")
	history := filepath.Join(t.TempDir(), "history")
	cmd := exec.CommandContext(t.Context(), testenv.Lab(t), "run", "testdata/real-slice.json",
		"--epoch", "4s", "--json", "--history", history, "--tidepool", testenv.Tidepool(t))
	cmd.Stderr = t.Output()
	host, began := testenv.WatchMachine(), time.Now()
	out, err := cmd.Output()
	checking := []string{"check", history, "--json"}
	if stalls := host.Stalls(began, time.Now()); err != nil && len(stalls) > 0 {
		t.Logf("the run failed, and must pass a check that is told of the machine's stalls: %v", stalls)
		checking = append(checking, "--faults", faultLog(t, stalls), "--slack", signalSlack.String())
	} else if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var live, stored rig.Summary
	if err := json.Unmarshal(out, &live); err != nil {
		t.Fatal(err)
	}
	labeled := slices.ContainsFunc(live.Epochs, func(e check.EpochGrade) bool { return e.Partition >= e.Eligible })
	if !labeled || live.Processes != 29 || live.RecordsChecked != 2 || live.SentMean == 0 {
		t.Errorf("want a labeled cut, 29 processes, 2 records read back and traffic; got\n%s", out)
	}

	var again bytes.Buffer
	chart := filepath.Join(t.TempDir(), "run.svg")
	if code := run(append(checking, "--chart", chart), &again, t.Output()); code != 0 {
		t.Fatalf("check ended with %d", code)
	}
	if err := json.Unmarshal(again.Bytes(), &stored); err != nil || stored.AnswersChecked != live.AnswersChecked {
		t.Errorf("the stored history has %d answers, not %d (%v)", stored.AnswersChecked, live.AnswersChecked, err)
	}
	if svg, err := os.ReadFile(chart); err != nil || !bytes.Contains(svg, fmt.Appendf(nil, "0 of %d answers wrong", live.AnswersChecked)) || stored.MachineCPUPercent == 0 {
		t.Errorf("want a chart of this run, and some use of CPU; got %.0f%% (%v)", stored.MachineCPUPercent, err)
	}
}
