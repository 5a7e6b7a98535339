package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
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

// The revision comes early enough for all the others. Those that lag get every packet but its text.
func TestARouterThatIsStillFetchingARevisionIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, mesh := range []setting{{Routers: 12}, {Routers: 12, Turn: 3}, {Routers: 40, Turn: 4}} {
		for _, lagging := range []int{0, 1, 2, 5} {
			for seed := range uint64(6) {
				mesh.Seed, mesh.Latency = seed, 20*time.Millisecond
				w, r := unstarted(mesh), revised(t, firstEpoch, 1, 300)
				for _, router := range w.routers {
					router.boot(trusting(r))
				}
				w.runUntil(end - epoch/3 - time.Duration(seed)*epoch/40)
				w.meddle = func(p packet) []time.Duration {
					if p.to.index >= w.Routers-lagging && p.kind() == wire.KindRevision {
						return nil
					}
					return []time.Duration{0}
				}
				hub := w.routers[0]
				hub.call(func() {
					if err := hub.node.Revise(w.now, r); err != nil {
						t.Fatal(err)
					}
				})
				if answered := w.finish(t, w.Routers, w.Routers); lagging == 0 && answered < w.Routers {
					t.Errorf("%+v: %d routers answer, though all have the revision", mesh, answered)
				}
			}
		}
	}
}
