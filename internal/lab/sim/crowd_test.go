package sim

import (
	"fmt"
	"testing"
	"time"
)

// These machines carry the 620 routers on a calm day. The joiners fill them, and so begin with round trips of over a second.
func TestTheMeshAnswersWithinTwoEpochsOfACrowd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := openBug{file: open + "crowd-joins-at-once", epochs: 4}.load(t)
			f.Seed, f.Machines.PacketsPerSecond = f.Seed+seed, 600
			report := simulateAt(t, f, time.Minute, NoSabotage, 1)
			if gravest, _ := report.Gravest(); report.Wrong > 0 {
				t.Error(gravest)
			}
			for _, e := range report.Epochs {
				if e.End >= f.Events[0].At+2 && 100*e.Answered < 99*e.Eligible {
					t.Errorf("%d of %d answer the epoch that ends at %v", e.Answered, e.Eligible, e.End)
				}
			}
		})
	}
}
