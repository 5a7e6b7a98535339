package sim

import (
	"testing"
	"time"
)

func TestARouterAmidOverlappingCutsServesOnlyItsOwnSide(t *testing.T) {
	t.Parallel()
	const seeds = 100
	var answered float64
	for r := range reportsOf(t, openBug{file: "testdata/few-amid-overlapping-cuts"}.load(t), time.Minute, seeds) {
		if answered += r.AnsweredShare / seeds; r.Wrong > 0 {
			t.Errorf("seed %d: %v", r.Seed, r.Findings)
		}
	}
	if answered < 0.5 {
		t.Errorf("the answered share is %.2f", answered)
	}
}
