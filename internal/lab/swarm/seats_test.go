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

// About 1.4% of its 600 scenarios are wrong. A redraw gives none, or over 4%, less than once in 1,000.
func TestOpenTheSwarmFindsNoWrongAnswerOfSeats(t *testing.T) {
	o := options(8000, runtime.GOMAXPROCS(0), sim.NoSabotage)
	o.Engine, o.Epoch, o.MaxNodes = mesh.Seats, 48*time.Second, 60
	summary := run(t, o)
	if panics := summary.Failures[KindPanic]; panics != nil {
		t.Fatal(panics.Examples[0].Detail)
	}
	if 100*summary.WrongScenarios > 4*summary.Scenarios {
		t.Errorf("more are wrong than the bug explains: %s", summary.Rate())
	}
	testenv.KnownBug(t, 4102, errorIfWrong(summary))
}

func errorIfWrong(s *Summary) error {
	if s.WrongScenarios == 0 {
		return nil
	}
	return errors.New(s.Rate())
}
