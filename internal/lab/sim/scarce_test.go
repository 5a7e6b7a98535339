package sim

import (
	"testing"
	"time"
)

// About one seed in eight still overlooks a router, which is bug 369.
func TestWhenTheOpenRoutersPauseMostRunsOverlookNobody(t *testing.T) {
	t.Parallel()
	const seeds = 16
	f, overlooking := openBug{file: open + "open-routers-pause"}.load(t), 0
	for range seeds {
		if len(simulateAt(t, f, time.Minute, NoSabotage, 1).Overlooked) > 0 {
			overlooking++
		}
		f.Seed++
	}
	if 2*overlooking >= seeds {
		t.Errorf("%d of %d seeds overlook a router", overlooking, seeds)
	}
}
