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

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/rig"
	"tidepool.example/tidepool/internal/testenv"
)

func TestRealProcessesKeepThePromisesUnderFaults(t *testing.T) {
	testenv.Long(t)
	testenv.NeedRoot(t)
	_, err := os.Stat("/dev/net/tun")
	testenv.Need(t, err == nil, "/dev/net/tun")
	history := filepath.Join(t.TempDir(), "history")
	cmd := exec.CommandContext(t.Context(), testenv.Lab(t), "run", "testdata/real-slice.json",
		"--epoch", "4s", "--json", "--history", history, "--tidepool", testenv.Tidepool(t))
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	if err != nil {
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
	if code := run([]string{"check", history, "--json", "--chart", chart}, &again, t.Output()); code != 0 {
		t.Fatalf("check ended with %d", code)
	}
	if err := json.Unmarshal(again.Bytes(), &stored); err != nil || stored.AnswersChecked != live.AnswersChecked {
		t.Errorf("the stored history has %d answers, not %d (%v)", stored.AnswersChecked, live.AnswersChecked, err)
	}
	if svg, err := os.ReadFile(chart); err != nil || !bytes.Contains(svg, fmt.Appendf(nil, "0 of %d answers wrong", live.AnswersChecked)) || stored.MachineCPUPercent == 0 {
		t.Errorf("want a chart of this run, and some use of CPU; got %.0f%% (%v)", stored.MachineCPUPercent, err)
	}
}
