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

// The same counts come of three routers that are lost in over an epoch, where the label must be whole.
func TestThreeRoutersLostOverThreeIDsAreLabeled(t *testing.T) {
	testenv.KnownBug(t, 37, labeled(play(settled(100), whole(99), whole(98), whole(97)), true))
}

func TestAGuessThatWasFarTooHighEndsOnACompleteMesh(t *testing.T) {
	testenv.KnownBug(t, 35, labeled(whole(1288).repeat(hour).from(Heard(2311, 257, first+1)), false))
}
