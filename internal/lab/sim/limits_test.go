package sim

import (
	"encoding/json"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

func calmMeshWith(t *testing.T, nodes int, event string) scenario.File {
	t.Helper()
	f := load(t, "loss-none")
	f.Nodes, f.Epochs, f.Churn, f.CalmAfter, f.Events = nodes, 4, scenario.Churn{}, 0, make([]scenario.Event, 1)
	if err := json.Unmarshal([]byte(event), &f.Events[0]); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestOnlyARouterThatWasCutOffAloneServesTheMeshsAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	// The cut lies within the epochs that end at 2.5 and 3.
	for nodes, uncovered := range map[string]int{"30": 2, "30-32": 0} {
		r := simulate(t, calmMeshWith(t, 1800, `{"at": 2.02, "do": "partition", "nodes": "`+nodes+`", "for": 0.3}`), NoSabotage, 1)
		if r.Wrong != 0 || r.Uncovered != uncovered {
			t.Errorf("with %s cut off, %d answers were uncovered, want %d: %v", nodes, r.Uncovered, uncovered, r.Findings)
		}
	}
}

func TestGroupsMayBeSidesOnlyIfVeryFewPairsJoinThemAndUntilARoundTrip(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for blocked, want := range map[string]struct{ narrow, crossed bool }{"0.97": {}, "0.994": {true, true}, "1": {true, false}} {
		plan, err := scenario.Expand(calmMeshWith(t, 100, `{"at": 1.2, "do": "block_pairs", "groups": 2, "value": `+blocked+`, "for": 2}`), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		protocol, err := Shipped(plan, NoSabotage)
		if err != nil {
			t.Fatal(err)
		}
		w := newWorld(plan, protocol, Options{Cores: 1})
		if _, err := w.run(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
		cuts := w.history.PossibleCuts
		if (len(cuts) > 0) != want.narrow || want.narrow && (cuts[0].To < plan.Conditions[0].To) != want.crossed {
			t.Errorf("with %s of the pairs blocked, the possible cuts are %v, want %+v", blocked, cuts, want)
		}
	}
}
