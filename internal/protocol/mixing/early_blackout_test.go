package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// The first copies are through, and the others would all be spent in the dark.
func TestABlackoutJustAfterTheFirstCopiesLeavesNobodyOut(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *seedsPerCase {
		blackout := at(anyone, wire.KindCopy).plus(50*time.Millisecond).drop(anyone, anyone, everything, time.Duration(1+seed%2)*time.Second)
		h := hardCase{faults: []fault{blackout}}.on(seed)
		h.Routers = 60
		mustBeRight(t, h)
	}
}
