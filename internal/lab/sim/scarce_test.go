package sim

import "testing"

// Bug 369 shows in few seeds, so the four of TestCase would miss its return.
func TestWhenTheOpenRoutersPauseNoRunOverlooksARouter(t *testing.T) {
	t.Parallel()
	f := openBug{file: "testdata/cases/open-routers-pause", epochs: 2}.load(t)
	for range 16 {
		r := simulate(t, f, NoSabotage, 1)
		if gravest, _ := r.Gravest(); r.Unsound() {
			t.Errorf("seed %d: %v", f.Seed, gravest)
		}
		f.Seed++
	}
}
