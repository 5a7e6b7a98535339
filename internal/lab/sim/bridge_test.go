package sim

import (
	"testing"
	"time"
)

// One seed in ten was wrong, which is too rare for TestCase. Only the passes in which the bridge mixes can be answered.
func TestGroupsKeepALinkToTheirBridge(t *testing.T) {
	t.Parallel()
	const seeds, least = 40, 0.08
	f, answered := openBug{file: "testdata/bridge-without-a-link"}.load(t), 0.0
	for report := range reportsOf(t, f, time.Minute, seeds) {
		if gravest, _ := report.Gravest(); report.Unsound() {
			t.Errorf("seed %d: %v", report.Seed, gravest)
		}
		answered += report.AnsweredShare / seeds
	}
	if answered < least {
		t.Errorf("the answered share is %.3f", answered)
	}
}
