package sim

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// seenByTheLast plays some events among 1,800, and lists all that the last router sent, got and served.
func seenByTheLast(t *testing.T, events string) (Report, []string) {
	t.Helper()
	f := calmMeshWith(t, 1800, `{}`)
	if f.Epochs, f.Events = 3, nil; json.Unmarshal([]byte("["+events+"]"), &f.Events) != nil {
		t.Fatal("the events cannot be read")
	}
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	shipped, err := Shipped(plan, NoSabotage)
	if err != nil {
		t.Fatal(err)
	}
	var trace strings.Builder
	report, err := Run(t.Context(), plan, shipped, Options{Trace: &Trace{Out: &trace, Nodes: []int{1799}, From: -10, To: 10}})
	if err != nil {
		t.Fatal(err)
	}
	return report, slices.DeleteFunc(strings.Split(trace.String(), "\n"), func(line string) bool { return strings.Contains(line, " * ") })
}

// Twenty processes start behind the router's cut, and never reach anyone.
func TestJoinersThatReachNobodyAreNoCompanyBehindACut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const cut = `{"at": 1.45, "do": "partition", "nodes": "0-1798", "for": 0.6}`
	alone, seenAlone := seenByTheLast(t, cut)
	amid, seenAmid := seenByTheLast(t, `{"at": 1.45, "do": "join", "nodes": "random:20"}, `+cut+`, {"at": 2, "do": "partition", "nodes": "0-1799", "for": 5}`)
	if alone.Wrong != 0 || alone.Uncovered != 2 || !slices.Equal(seenAlone, seenAmid) {
		t.Errorf("alone it served %d uncovered answers, and its traces have %d and %d lines: %v", alone.Uncovered, len(seenAlone), len(seenAmid), alone.Findings)
	}
	if amid.Wrong != 0 {
		t.Error(amid.Findings)
	}
}
