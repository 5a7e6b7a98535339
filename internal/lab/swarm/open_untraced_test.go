package swarm

import (
	"errors"
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/testenv"
)

func TestOpenScenariosThatHaveNotBeenTraced(t *testing.T) {
	var failures error
	for _, seed := range []uint64{8101002417} {
		result, err := options(1, 1, sim.NoSabotage).play(t.Context(), Scenario(seed))
		if err != nil {
			t.Fatal(err)
		}
		if gravest, _ := result.Gravest(); result.Wrong > 0 {
			failures = errors.Join(failures, fmt.Errorf("swarm:%d: %v", seed, gravest))
		}
	}
	testenv.KnownBug(t, 342, failures)
}
