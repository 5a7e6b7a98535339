package swarm

import (
	"runtime"
	"testing"

	"tidepool.example/tidepool/internal/lab/sim"
)

func TestASliceOfTheLabelsScenarios(t *testing.T) {
	o := options(1500, runtime.GOMAXPROCS(0), sim.NoSabotage)
	o.FirstSeed = FirstLabelSeed
	for kind, group := range run(t, o).Failures {
		t.Errorf("%d scenarios failed with %s, as swarm:%d: %s", group.Scenarios, kind, group.Examples[0].Seed, group.Examples[0].Detail)
	}
}
