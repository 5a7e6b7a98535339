package sim

import (
	"testing"
	"time"
)

// Bugs 1622, 1623 and 2301 showed in one seed of nine, of 40 and of two.
func TestNobodyIsCountedAcrossAOneWayCutAmongStarvedRouters(t *testing.T) {
	t.Parallel()
	for name, seeds := range map[string]uint64{"one-way-cut-beside-a-queue": 60, "late-pass-outlasts-a-one-way-cut": 280, "one-way-cut-ends-with-the-epoch": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for report := range reportsOf(t, openBug{file: "testdata/" + name}.load(t), time.Minute, seeds) {
				if gravest, _ := report.Gravest(); report.Unsound() {
					t.Errorf("seed %d: %v", report.Seed, gravest)
				}
			}
		})
	}
}
