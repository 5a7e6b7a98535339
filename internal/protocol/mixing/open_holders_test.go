package mixing_test

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// No survivor has the record, or any word that its mixer began the pass.
func TestOpenAnUnheardMixerFailsWithTheOnlyHoldersAndEveryDoubtIsLost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	var failure error
	for seed := uint64(0); seed < 40 && failure == nil; seed++ {
		o := run(amongMany(seed,
			start.drop(ward, executors, only(wire.KindCopy), long), start.drop(client, executor2|executor3, only(wire.KindHandIn), long),
			start.drop(client, anyone, only(wire.KindDoubt, wire.KindCanvass, wire.KindFragment), long), afterCopy.plus(3*hop).kill(ward|executor0|executor1|partners),
		))
		if len(o.wrong) > 0 {
			failure = errors.New(o.wrong[0])
		}
	}
	testenv.KnownBug(t, 502, failure)
}
