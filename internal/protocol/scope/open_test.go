package scope

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func labeled(m Memory, want bool) error {
	if m.Label().Partition != want {
		return fmt.Errorf("%d routers say %+v", m.Count, m.Label())
	}
	return nil
}

func TestEachOfFiveFallsEndsAfterItsOwnDay(t *testing.T) {
	m := whole(950).repeat(hour).from(settled(1000))
	for count := uint32(900); count >= 750; count -= 50 {
		m = whole(count).repeat(2 * hour).from(m)
	}
	// The second fall is made good, and the first is 24.5 hours old.
	testenv.KnownBug(t, 33, labeled(whole(950).repeat(day-9*hour+hour/2).from(m), false))
}

func TestAFallThatStraddlesEpochsIsLabeled(t *testing.T) {
	testenv.KnownBug(t, 37, labeled(play(settled(1000), whole(991), whole(989), whole(980)), true))
}

func TestAGuessThatWasFarTooHighEndsOnACompleteMesh(t *testing.T) {
	testenv.KnownBug(t, 35, labeled(whole(1288).repeat(hour).from(Heard(2311, 257, first+1)), false))
}
