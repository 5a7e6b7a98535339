package sim

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// With a turn of 8 the contact is seldom a mixer by chance. The router's first doubt may cost one id.
func TestARouterThatReachesOnlyItsContactCostsOneId(t *testing.T) {
	t.Parallel()
	const nodes, last = 24, 23
	f := smallPlan(t, nodes, `{"at": 0, "do": "block_pairs", "nodes": "0-1", "value": 1}`).File
	f.Epochs, f.Events = 5, slices.Repeat(f.Events, last)
	for f.Seed = 1; f.Seed <= caseSeeds; f.Seed++ {
		plan, err := scenario.Expand(f, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		plan.Turn = 8
		for other := range last {
			pair := make([]bool, nodes)
			pair[last], pair[other] = true, other != plan.Seeds(last)[0]
			plan.Conditions[other].Nodes = pair
		}
		shipped, err := Shipped(plan, NoSabotage)
		if err != nil {
			t.Fatal(err)
		}
		if r := playOut(t, newWorld(plan, shipped, Options{})); r.Wrong > 0 || len(r.RefusedEpochs) > 1 {
			t.Errorf("seed %d: %d ids refused and %d wrong answers: %v", f.Seed, len(r.RefusedEpochs), r.Wrong, r.Findings)
		}
	}
}
