package mixing_test

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// No list holds so many doubts, though together they would move no figure by its tolerance.
func TestOpenMoreDoubtsThanAListHoldsCostNoAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	h := hardCase{faults: []fault{start.drop(crowd, anyone, only(wire.KindHandIn), epoch)}}.on(0)
	h.Routers, h.Turn, h.Excess, h.Crowd = 12000, 40, 1, 0.011
	var failure error
	if o := mustBeRight(t, h); 10*o.complete < 9*h.Routers {
		failure = fmt.Errorf("%d of %d routers have an answer", o.complete, h.Routers)
	}
	testenv.KnownBug(t, 1420, failure)
}
