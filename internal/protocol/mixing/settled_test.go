package mixing_test

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestADoubtWhoseReceiptsAreLostCostsNoAnswer(t *testing.T) {
	t.Parallel()
	doubts := 0
	for seed := range 3 * *seedsPerCase {
		h := hardCase{faults: []fault{start.drop(anyone, client, only(wire.KindReceipt), epoch)}}.on(seed)
		o := mustBeRight(t, h)
		if doubts += o.sent[wire.KindDoubt]; o.complete < h.Routers-1 {
			t.Errorf("seed %d: %d of %d routers have an answer", seed, o.complete, h.Routers)
		}
	}
	if doubts == 0 {
		t.Error("no doubt was raised")
	}
}
