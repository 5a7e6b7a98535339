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

func seatsOptions() Options {
	o := options(8000, runtime.GOMAXPROCS(0), sim.NoSabotage)
	o.Engine, o.Epoch, o.MaxNodes = mesh.Seats, 48*time.Second, 60
	return o
}

// About 0.3% of its 600 scenarios are wrong (bug 4102). A redraw gives over 1.3% less than once in 1,000.
func TestTheSwarmSeldomFindsAWrongAnswerOfSeats(t *testing.T) {
	testenv.Long(t)
	summary := run(t, seatsOptions())
	if panics := summary.Failures[KindPanic]; panics != nil {
		t.Fatal(panics.Examples[0].Detail)
	}
	if 1000*summary.WrongScenarios > 13*summary.Scenarios {
		t.Errorf("more are wrong than the bug explains: %s", summary.Rate())
	}
}

func TestOpenTheSwarmFindsNoWrongAnswerOfSeats(t *testing.T) {
	o := seatsOptions()
	o.Epochs, o.Only = 0, []uint64{2050336, 2050504, 2050998, 2051036, 2052490, 2052546, 2052806, 2053276, 2053372}
	testenv.KnownBug(t, 4102, errorIfWrong(run(t, o)))
}

func errorIfWrong(s *Summary) error {
	if s.WrongScenarios == 0 {
		return nil
	}
	return errors.New(s.Rate())
}
