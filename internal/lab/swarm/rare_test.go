package swarm

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/testenv"
)

func TestOpenSomeScenariosInTenThousandAreWrong(t *testing.T) {
	t.Parallel()
	var failures []error
	for _, seed := range []uint64{1500000517568, 8000000501728, 2000000520176, 2000000523840, 8000000504272} {
		s, err := Run(t.Context(), Options{
			FirstSeed: seed, Epochs: 1, MaxNodes: 40, Epoch: time.Minute, Cores: 1,
			Protocol: func(plan *scenario.Plan) (sim.Protocol, error) { return sim.Shipped(plan, "") },
		})
		if err != nil {
			t.Fatal(err)
		}
		if s.Wrong > 0 {
			failures = append(failures, fmt.Errorf("seed %d has %d wrong answers", seed, s.Wrong))
		}
	}
	testenv.KnownBug(t, 990, errors.Join(failures...))
}
