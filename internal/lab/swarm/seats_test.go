package swarm

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

// It stops at the first slice with a wrong answer. At one scenario in 100, all miss the bug less than once in 1,000 redraws.
func TestOpenTheSwarmFindsNoWrongAnswerOfSeats(t *testing.T) {
	const slices, epochsEach = 20, 500
	o := options(epochsEach, runtime.GOMAXPROCS(0), sim.NoSabotage)
	o.Engine, o.Epoch, o.MaxNodes = mesh.Seats, 48*time.Second, 60
	var failure error
	for slice := 0; slice < slices && failure == nil; slice++ {
		summary := run(t, o)
		if summary.Failures[KindPanic] != nil {
			t.Fatal(summary.Failures[KindPanic].Examples[0].Detail)
		}
		if summary.WrongScenarios > 0 {
			failure = errors.New(summary.Rate())
		}
		o.FirstSeed += epochsEach
	}
	testenv.KnownBug(t, 4102, failure)
}
