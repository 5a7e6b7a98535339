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

func TestAGuessThatWasFarTooHighEndsOnACompleteMesh(t *testing.T) {
	testenv.KnownBug(t, 35, labeled(whole(1288).repeat(hour).from(Heard(2311, 257, first+1)), false))
}
