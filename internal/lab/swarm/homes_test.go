package swarm

import (
	"runtime"
	"testing"

	"tidepool.example/tidepool/internal/lab/sim"
)

// Slow recoveries are left to the test of bug 822.
func TestASliceOfTheHomes(t *testing.T) {
	o := options(500, runtime.GOMAXPROCS(0), sim.NoSabotage)
	o.FirstSeed, o.MaxNodes = FirstHomeSeed, 50
	if s := run(t, o); s.Wrong > 0 || s.Failures[sim.KindPanic] != nil || s.AnsweredShare < 0.7 {
		t.Errorf("%d answers are wrong, and %.3f are given", s.Wrong, s.AnsweredShare)
		for kind, group := range s.Failures {
			t.Logf("%s, as swarm:%d: %s", kind, group.Examples[0].Seed, group.Examples[0].Detail)
		}
	}
}
