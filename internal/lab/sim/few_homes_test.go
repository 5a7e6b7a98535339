package sim

import (
	"testing"
	"time"
)

// The router at the one open gateway is the only mixer that all reach. If it takes no turns, one run in seven answers under 80%.
func TestHomesSeldomLoseTheirOnlyOpenMixer(t *testing.T) {
	t.Parallel()
	const seeds, mostPoor = 96, 6
	poor := 0
	for report := range reportsOf(t, openBug{file: open + "few-homes"}.load(t), time.Minute, seeds) {
		if gravest, _ := report.Gravest(); report.Unsound() {
			t.Errorf("seed %d: %v", report.Seed, gravest)
		}
		if report.AnsweredShare < 0.8 {
			poor++
		}
	}
	if poor > mostPoor {
		t.Errorf("%d of %d runs answer under 80%%", poor, seeds)
	}
}
