package mixing_test

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// clockless is a router's host with a wall clock that was never set.
type clockless struct{ *router }

func (clockless) Wall() (time.Time, bool) { return time.Time{}, false }

func TestOneClockBeginsNoRevision(t *testing.T) {
	t.Parallel()
	revisions := []*mesh.Revision{questions(), revised(t, firstEpoch, 1, 300)}
	for _, routers := range []int{1, 2, 8} {
		w := unstarted(setting{Routers: routers, Latency: 50 * time.Millisecond})
		for _, r := range w.routers {
			cfg, host := protocol.Config{ID: r.id(), Epoch: epoch, Revisions: revisions}, protocol.Host(r)
			if r.index > 0 {
				cfg.Seeds, host = []netip.AddrPort{w.routers[0].addr()}, clockless{r}
			}
			r.node, r.dead = protocol.New(cfg, host, 0), false
			r.call(func() {})
		}
		atLeast(t, 1, w.finish(t, 0, routers), routers)
		for _, r := range w.routers {
			if len(r.node.Saved().Begun) > 0 {
				t.Errorf("of %d routers, %v keeps the revision in force for good", routers, r)
			}
		}
	}
}

func TestAMeshOfOneBeginsWhatItsOperatorSubmits(t *testing.T) {
	t.Parallel()
	w := unstarted(setting{Routers: 1, Latency: 50 * time.Millisecond})
	w.routers[0].boot()
	if err := w.routers[0].node.Revise(w.now, revised(t, trialEpoch, 1, 300)); err != nil {
		t.Fatal(err)
	}
	if w.finish(t, 0, 1); len(w.routers[0].node.Saved().Begun) != 1 {
		t.Error("the revision has not begun")
	}
}
