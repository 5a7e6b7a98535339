package mixing_test

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// mustServeAmidDoubts has a crowd of at least so many routers that can only raise a doubt.
func mustServeAmidDoubts(t *testing.T, routers, doubts int, loss float64) {
	t.Helper()
	h := hardCase{faults: []fault{start.drop(crowd, anyone, only(wire.KindHandIn), epoch)}}.on(0)
	h.Routers, h.Turn, h.Excess, h.Crowd, h.Loss = routers, 40, 1, 0.011, loss
	var last *judge
	o := run(h, func(j *judge, _ *router) { last = j })
	if len(o.wrong) > 0 {
		t.Errorf("%d wrong, first %s", len(o.wrong), o.wrong[0])
	}
	if o.complete < routers-len(last.having(crowd)) {
		t.Fatalf("%d of %d routers have an answer", o.complete, routers)
	}
	if listed := len(last.served[len(last.served)-1].Totals.Doubted); listed < doubts {
		t.Errorf("only %d doubts are listed", listed)
	}
}

func TestMoreDoubtsThanADatagramHoldsCostNoAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	mustServeAmidDoubts(t, 1500, wire.MaxListed+1, 0.02)
}

func TestSixtyDoubtsCostNoAnswerAmidLoss(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	mustServeAmidDoubts(t, 6000, 60, 0.1)
}
