package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func runLab(args ...string) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	code = run(args, &out, &errs)
	return code, out.String(), errs.String()
}

func TestSimPrintsItsFiguresAsJSON(t *testing.T) {
	code, stdout, stderr := runLab("sim", "../../scenarios/lanternmesh.json", "--nodes", "50", "--epochs", "2", "--epoch", "30s", "--step", "15s", "--seed", "4", "--json")
	var report map[string]any
	if err := json.Unmarshal([]byte(stdout), &report); err != nil || code != 0 {
		t.Fatalf("exit code %d, %v: %s", code, err, stderr)
	}
	for key, want := range map[string]float64{"nodes": 50, "seed": 4, "epoch_s": 30, "epochs_checked": 3, "wrong": 0, "answered_share": 1} {
		if report[key] != want {
			t.Errorf("%s is %v, want %v", key, report[key], want)
		}
	}
	for _, key := range []string{"answers_checked", "age_p50_s", "age_p99_s", "sent_bytes_per_s_mean", "sent_bytes_per_s_max", "mixer_share", "exchanges_per_mixer"} {
		if v, _ := report[key].(float64); v <= 0 {
			t.Errorf("%s is %v", key, report[key])
		}
	}
}

func TestAFailurePrintsACommandThatReplaysIt(t *testing.T) {
	testenv.Long(t)
	code, stdout, stderr := runLab("sim", "--sabotage", "ledger", "../../scenarios/crash-in-pass.json", "--nodes", "100")
	_, replay, _ := strings.Cut(stderr, "replay: tidepool-lab ")
	if code != 1 || replay == "" {
		t.Fatalf("exit code %d: %s", code, stderr)
	}
	if codeAgain, again, _ := runLab(strings.Fields(replay)...); codeAgain != 1 || again != stdout {
		t.Errorf("the replay gave exit code %d and\n%s\nafter\n%s", codeAgain, again, stdout)
	}
}

func TestSeedsSumUpTheSingleRuns(t *testing.T) {
	type figures struct {
		Answers        int     `json:"answers_checked"`
		WrongScenarios int     `json:"wrong_scenarios"`
		Age            float64 `json:"age_p50_s"`
	}
	play := func(more ...string) (f figures) {
		code, stdout, stderr := runLab(append([]string{"sim", "../../scenarios/lanternmesh.json", "--nodes", "20", "--epochs", "2", "--json"}, more...)...)
		if err := json.Unmarshal([]byte(stdout), &f); err != nil || code != 0 {
			t.Fatalf("exit code %d, %v: %s", code, err, stderr)
		}
		return f
	}
	a, b := play("--seed", "4"), play("--seed", "5")
	if got, want := play("--seed", "4", "--seeds", "2"), (figures{a.Answers + b.Answers, 0, (a.Age + b.Age) / 2}); got != want || a == b {
		t.Errorf("got %+v from %+v and %+v", got, a, b)
	}
}

func TestSeedsNameOneThatFails(t *testing.T) {
	testenv.Long(t)
	code, stdout, stderr := runLab("sim", "--sabotage", "ledger", "../../scenarios/crash-in-pass.json", "--nodes", "100", "--seeds", "2")
	_, replay, _ := strings.Cut(stderr, "replay: tidepool-lab ")
	if code != 1 || replay == "" || strings.Contains(stdout, "0 of 2") {
		t.Fatalf("exit code %d: %s%s", code, stdout, stderr)
	}
	if code, _, stderr := runLab(strings.Fields(replay)...); code != 1 || !strings.Contains(stderr, "answers were wrong") {
		t.Errorf("the replay gave exit code %d: %s", code, stderr)
	}
}

func TestADumpedSwarmScenarioPlaysLikeItsSeed(t *testing.T) {
	_, text, _ := runLab("swarm", "--seed", "5", "--dump")
	path := filepath.Join(t.TempDir(), "dumped.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	_, fromFile, _ := runLab("sim", path, "--json")
	if _, fromSeed, _ := runLab("sim", "swarm:5", "--json"); fromFile != fromSeed || fromSeed == "" {
		t.Errorf("from the file:\n%s\nfrom the seed:\n%s", fromFile, fromSeed)
	}
}

func TestTheSwarmListsItsFailedSeedsInOrder(t *testing.T) {
	testenv.Long(t)
	code, stdout, _ := runLab("swarm", "--epochs", "150", "--max-nodes", "30", "--turn", "1", "--sabotage", "ledger", "--list")
	rate, list, _ := strings.Cut(strings.TrimSpace(stdout), "\n")
	if code != 1 || list == "" || !strings.Contains(rate, "% answered") {
		t.Fatalf("exit code %d: %s", code, stdout)
	}
	var seeds []string
	for _, line := range slices.Backward(strings.Split(list, "\n")) {
		seeds = append(seeds, strings.Fields(line)[0])
	}
	if _, again, _ := runLab("swarm", "--only", strings.Join(seeds, ","), "--turn", "1", "--sabotage", "ledger", "--list"); !strings.HasSuffix(again, list+"\n") {
		t.Errorf("by themselves they gave\n%s\nafter\n%s", again, stdout)
	}
}

func TestMistakesOnTheCommandLineAreNamed(t *testing.T) {
	for args, want := range map[string]string{
		"":                                  "Usage",
		"simulate":                          `no command "simulate"`,
		"sim":                               "Usage: tidepool-lab sim FILE",
		"sim absent.json":                   "absent.json",
		"sim swarm:x":                       "must end in a seed",
		"sim swarm:1 --nodes 0":             "nodes is 0",
		"sim swarm:1 --epoch 0s":            "epoch must be",
		"sim swarm:1 --sabotage physics":    "ledger copy roll-call sketch",
		"sim swarm:1 --seeds -1":            "--seeds must be",
		"sim swarm:1 --seeds 2 --trace all": "one seed only",
		"sim swarm:1 --engine chairs":       `must be "seats"`,
		"sim swarm:1 --step 3s":             "must be half of the epoch",
		"sim swarm:1 --engine seats --sabotage ledger": "only [rows half doubts early-ack lost-seat twice shape evidence]",
		"swarm --only 3,x": `"x" is not a seed`,
		"swarm --turn -1":  "not negative",
		"swarm --epochs 0": "at least 1",
	} {
		if code, _, stderr := runLab(strings.Fields(args)...); code == 0 || !strings.Contains(stderr, want) {
			t.Errorf("%q: exit code %d and %q, want %q", args, code, stderr, want)
		}
	}
}
