package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// An id is answered by nearly all routers or by none, so these floors apply to the mean of some seeds.
func TestAnsweredShare(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, c := range []struct {
		openBug
		least float64
	}{
		{openBug{file: "testdata/ten-slow-and-lossy", epoch: 48 * time.Second, seeds: 16}, 0.99},
		{openBug{file: open + "ten-slow-and-poor", epoch: rigEpoch, seeds: 6}, 0.75},
		{openBug{file: "testdata/short-queues", seeds: 24}, 0.93},
		{openBug{file: "testdata/blackout-after-a-fall", seeds: 100}, 0.85},
		{openBug{file: "testdata/blackouts-long-after-a-fall", seeds: 20}, 0.65},
		{openBug{file: "testdata/all-mix-on-a-busy-machine", epoch: 8 * time.Second, seeds: 4}, 0.9},
		{openBug{file: underLoad + "slow-passes", epoch: rigEpoch, seeds: 4}, 0.97},
		{openBug{file: underLoad + "turn-1-on-shared-machines", nodes: 400, turn: 1, epoch: 4 * time.Minute, seeds: 4}, 0.89},
		{openBug{file: underLoad + "mixers-on-slow-machines", seeds: 8}, 0.87},
		{openBug{file: underLoad + "stalling-mixers", epoch: rigEpoch, seeds: 8}, 0.75},
		{openBug{file: "testdata/all-restart-on-one-machine", epoch: 26 * time.Second, seeds: 4}, 0.7},
		{openBug{file: scenarios + "/overload-passes", seeds: 8}, 0.42},
	} {
		f := c.load(t)
		t.Run(fmt.Sprintf("%s-%d", f.Name, f.Nodes), func(t *testing.T) {
			t.Parallel()
			plan, err := scenario.Expand(f, cmp.Or(c.epoch, time.Minute))
			if err != nil {
				t.Fatal(err)
			}
			shipped := func(p *scenario.Plan) (Protocol, error) { return Shipped(p, NoSabotage) }
			rates, err := RunSeeds(t.Context(), plan, int(c.seeds), shipped, Options{Cores: 8})
			if err != nil {
				t.Fatal(err)
			}
			if rates.WrongScenarios > 0 || rates.AnsweredShare < c.least {
				t.Errorf("%d seeds are wrong, and the answered share is %.4f, want %v: %v", rates.WrongScenarios, rates.AnsweredShare, c.least, rates.Failures)
			}
		})
	}
}
