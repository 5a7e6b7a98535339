package envelope

import (
	"fmt"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestARecordingIsNotBoundAtARouterThatBootsAtItsTime(t *testing.T) {
	a, b := pair()
	recording := a.seal(b, probe)
	a.now += 100 * epoch
	b.restart()
	b.skew = -100 * epoch
	var failure error
	if b.take(a, recording); slices.Contains(b.got, "probe") {
		failure = fmt.Errorf("it was delivered as %v", b.got)
	}
	testenv.KnownBug(t, 65, failure)
}
