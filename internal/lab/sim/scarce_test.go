package sim

import "testing"

// Bug 369 seldom gives a wrong answer, so TestCase would miss its return. It overlooked a router in one seed of six, and now does in one of 48.
func TestWhenTheOpenRoutersPauseNearlyAllRunsOverlookNobody(t *testing.T) {
	t.Parallel()
	f := openBug{file: "testdata/cases/open-routers-pause", epochs: 2}.load(t)
	var overlooking []uint64
	for range 16 {
		r := simulate(t, f, NoSabotage, 1)
		if r.Wrong > 0 {
			t.Errorf("seed %d: %v", f.Seed, r.Findings)
		}
		if len(r.Overlooked) > 0 {
			overlooking = append(overlooking, f.Seed)
		}
		f.Seed++
	}
	if len(overlooking) > 1 {
		t.Errorf("seeds %v overlook a router", overlooking)
	}
}
