package swarm

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/testenv"
)

// A joiner's only contact leaves while its reply is on the way. The scenario has no cut.
func TestOpenAJoinerWhoseContactLeavesIsNoStranger(t *testing.T) {
	o := options(1, 1, sim.NoSabotage)
	o.FirstSeed = 2000005300189
	var failure error
	if found := run(t, o).Failures[check.KindOtherSide]; found != nil {
		failure = errors.New(found.Examples[0].Detail)
	}
	testenv.KnownBug(t, 1726, failure)
}
