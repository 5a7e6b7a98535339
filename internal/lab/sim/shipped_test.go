package sim

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol"
)

func TestRecentIDsAreThoseServedAmongTheLast64(t *testing.T) {
	var served recentIDs
	for _, e := range []protocol.EpochID{900, 1000, 1003, 1001, 1063, 990} {
		served.add(e)
	}
	for e := protocol.EpochID(890); e < 1200; e++ {
		if want := slices.Contains([]protocol.EpochID{1000, 1001, 1003, 1063}, e); served.has(e) != want {
			t.Errorf("has(%d) is %v", e, !want)
		}
	}
}
