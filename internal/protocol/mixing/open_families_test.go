package mixing_test

import (
	"fmt"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// Heavy loss would take the same packets by chance, but too seldom for a quick test.
func TestOpenTheOnlyHoldersOfARecordFailAmidHeavyLoss(t *testing.T) {
	for name, faults := range map[string][]fault{
		"the router's own copies are lost": {
			twoLag, start.drop(client, executor2|executor3, only(wire.KindHandIn), long), wardReceipt.kill(ward | executor0 | executor1 | partners),
		},
		"the mixer's word is lost": slices.Concat(onlyThreeHold, []fault{
			at(ward, wire.KindOffer).drop(ward, client, everything, long), wardsCall.cut(executors&^executor3, long),
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failure error
			for seed := uint64(0); seed < 100 && failure == nil; seed++ {
				if wrong := run(amongMany(seed, faults...)).wrong; len(wrong) > 0 {
					failure = fmt.Errorf("seed %d: %s", seed, wrong[0])
				}
			}
			testenv.KnownBug(t, 502, failure)
		})
	}
}
