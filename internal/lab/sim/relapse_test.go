package sim

import "testing"

// The first pass after an overload may doubt many routers. One seed in three was then overloaded again by its retries, and about one in 40 is.
func TestAnOverloadSeldomComesBack(t *testing.T) {
	t.Parallel()
	const firstSeed, seeds, mostRelapses, firstClearEnd = 780030, 10, 2, 5
	f := load(t, "overload-passes")
	f.Epochs = firstClearEnd
	var relapses []uint64
	for f.Seed = firstSeed; f.Seed < firstSeed+seeds; f.Seed++ {
		report := simulate(t, f, NoSabotage, 1)
		if report.Wrong > 0 {
			t.Errorf("seed %d has %d wrong answers", f.Seed, report.Wrong)
		}
		if aSideRefusesFrom(firstClearEnd)(report) != nil {
			relapses = append(relapses, f.Seed)
		}
	}
	if len(relapses) > mostRelapses {
		t.Errorf("seeds %v refused an epoch that began well after the overload", relapses)
	}
}
