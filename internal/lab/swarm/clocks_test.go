package swarm

import (
	"runtime"
	"testing"

	"tidepool.example/tidepool/internal/lab/sim"
)

func TestASliceOfTheScenariosWithBadClocks(t *testing.T) { playClockSlice(t, FirstClockSeed) }

func TestASliceOfThoseWithAgesAndRevisions(t *testing.T) { playClockSlice(t, FirstDateSeed) }

func playClockSlice(t *testing.T, firstSeed uint64) {
	o := options(1000, runtime.GOMAXPROCS(0), sim.NoSabotage)
	o.FirstSeed, o.MaxNodes = firstSeed, 50
	summary := run(t, o)
	if err := summary.Verdict(); err != nil {
		t.Error(err)
	}
	for kind, group := range summary.Failures {
		t.Errorf("%s; replay: go run ./cmd/tidepool-lab sim swarm:%d\n%s", kind, group.Examples[0].Seed, group.Examples[0].Detail)
	}
}
