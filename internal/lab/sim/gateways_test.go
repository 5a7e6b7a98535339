package sim

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// Without the ports that probes name, one seed in 30 counts a home by itself.
func TestHomesWhoseGatewaysMoveInTurnAreCountedTogether(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds = 100
	answered := 0.0
	for report := range reportsOf(t, openBug{file: "testdata/gateways-move-in-turn"}.load(t), time.Minute, seeds) {
		if gravest, _ := report.Gravest(); report.Wrong > 0 {
			t.Errorf("seed %d: %v", report.Seed, gravest)
		}
		answered += report.AnsweredShare / seeds
	}
	if answered < leastAnswered {
		t.Errorf("the answered share is %.3f", answered)
	}
}
