package swarm

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/sim"
)

// Groups that few paths join are left to the tests of their open bugs.
func TestASliceOfAnOperatorsWork(t *testing.T) {
	const scenarios = 20
	bridged := func(e scenario.Event) bool { return e.Do == scenario.DoBlockPairs }
	for seed, drawn := uint64(FirstUpkeepSeed), 0; drawn < scenarios; seed++ {
		f := Scenario(seed)
		if f.Nodes > mostWithBallast || slices.ContainsFunc(f.Events, bridged) {
			continue
		}
		drawn++
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			if result, err := options(0, 1, sim.NoSabotage).play(t.Context(), f); err != nil || result.kind != "" {
				t.Errorf("%s: %s (error: %v)", result.kind, result.detail, err)
			}
		})
	}
}
