package sim

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/testenv"
)

// Without admission this shatters the ring for good, at 20 times the calm traffic.
func TestSeatsSurviveAFastLaunch(t *testing.T) {
	t.Parallel()
	f := load(t, replays+"/fast-launch")
	report := playSeats(t, f)
	if err := report.Verdict(f); err != nil {
		t.Error(err)
	}
}

// The restart is wrong in about one seed of 20 (bug 4107). Any change to the engine draws those anew.
func TestAnOverloadOfSeatsEnds(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	const seeds = 3
	for name, wrongSeeds := range map[string][]uint64{"cut-among-tight-machines": nil, "restart-on-tight-machines": {2100003}} {
		f := openBug{file: open + name}.load(t)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for last := f.Seed + seeds; f.Seed < last; f.Seed++ {
				report := playSeats(t, f)
				if slices.Contains(wrongSeeds, f.Seed) {
					testenv.KnownBug(t, 4107, finding(check.KindCoverage)(report))
				} else if gravest, _ := report.Gravest(); report.Unsound() {
					t.Errorf("seed %d has a wrong answer: %v", f.Seed, gravest)
				}
				if end := report.Epochs[len(report.Epochs)-1]; end.Eligible == 0 || 100*end.Answered < 99*end.Eligible {
					t.Errorf("seed %d: %d of %d answer the last id", f.Seed, end.Answered, end.Eligible)
				}
			}
		})
	}
}
