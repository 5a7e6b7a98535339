package mixing_test

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// With the eight of TestACrashAmongOneWayPathsCostsFewIDs, these are the 40 seeds in which bug 370 was looked for.
func TestACrashAmongOneWayPathsCostsFewIDsUnderMoreSeeds(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := uint64(8); seed < 40; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if refused := refusedAmongHalfDeaf(seed); refused > 4 {
				t.Errorf("it refuses %d of 16", refused)
			}
		})
	}
}
