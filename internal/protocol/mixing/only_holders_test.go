package mixing_test

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// No survivor has the record, or any word that there was one. If they seal all the same, about one seed in 200 is wrong.
func TestTheOnlyHoldersFailAndEveryDoubtIsLost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mustBeRight(t, amongMany(seed,
				twoLag, start.drop(client, executor2|executor3, only(wire.KindHandIn), long), start.drop(client, anyone, only(wire.KindDoubt, wire.KindCanvass, wire.KindFragment), long),
				wardReceipt.kill(ward|executor0|executor1|partners),
			))
		})
	}
}
