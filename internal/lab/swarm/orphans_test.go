package swarm

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/testenv"
)

// The whole mesh crashes just after 80 routers have joined it, and before some of them have been told of any other.
func TestOpenJoinersThatOutliveTheMeshAreAllCounted(t *testing.T) {
	testenv.Long(t)
	o := options(1, 1, sim.NoSabotage)
	o.FirstSeed = 2000022810104
	var failure error
	if found := run(t, o).Failures[check.KindCoverage]; found != nil {
		failure = errors.New(found.Examples[0].Detail)
	}
	testenv.KnownBug(t, 2306, failure)
}
