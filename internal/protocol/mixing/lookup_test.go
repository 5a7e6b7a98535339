package mixing_test

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// The heir has the record, but its router never hears so, and the dead mixer cannot settle the doubt.
func TestADoubtIsDroppedOnceTheHeirHasItsRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		h := hardCase{faults: []fault{
			start.drop(anyone, client, only(wire.KindReceipt), epoch),
			{At: step{By: ward, Sends: wire.KindReceipt}, Do: kill, Who: ward},
		}}.on(seed)
		h.Routers, h.Turn = 48, 4
		if o := mustBeRight(t, h); o.complete < h.Routers-2 || o.sent[wire.KindDoubt] == 0 {
			t.Errorf("seed %d: %d of %d routers have an answer, after %d doubts", seed, o.complete, h.Routers, o.sent[wire.KindDoubt])
		}
	}
}
