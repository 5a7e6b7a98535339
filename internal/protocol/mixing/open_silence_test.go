package mixing_test

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// A line that is in no blur loses the same packets by chance, but too seldom for a quick test.
func TestOpenARouterWhoseRoundTripsAllFailByChanceIsNotLeftOut(t *testing.T) {
	t.Parallel()
	unlucky := hardCase{faults: []fault{
		start.drop(client, anyone, only(wire.KindHandIn), long),
		start.drop(anyone, client, only(wire.KindWelcome)|only(wire.KindNoted), long),
	}}
	var failure error
	for seed := uint64(0); seed < 20 && failure == nil; seed++ {
		if wrong := run(unlucky.on(seed)).wrong; len(wrong) > 0 {
			failure = fmt.Errorf("seed %d: %s", seed, wrong[0])
		}
	}
	testenv.KnownBug(t, 1, failure)
}
