package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
)

func TestAnIDThatIsLostToALateRevisionIsBlamedOnIt(t *testing.T) {
	t.Parallel()
	reasons := map[protocol.Reason]int{}
	for seed := range uint64(16) {
		w := unstarted(setting{Seed: seed, Routers: 8, Latency: 50 * time.Millisecond})
		r := revised(t, firstEpoch, 1, 300)
		for _, router := range w.routers {
			router.boot(trusting(r))
		}
		w.runUntil(end - time.Duration(seed)*epoch/240)
		hub := w.routers[0]
		hub.call(func() {
			if err := hub.node.Revise(w.now, r); err != nil {
				t.Fatal(err)
			}
		})
		w.runUntil(end + epoch/2 + time.Second)
		for _, router := range w.routers {
			reasons[router.node.Status(w.now).LastPass.Reason]++
		}
	}
	if reasons[protocol.ReasonRevisedLate] == 0 || reasons[protocol.ReasonUnfinished] > 0 {
		t.Errorf("the outcomes are %v", reasons)
	}
	t.Log(reasons)
}
