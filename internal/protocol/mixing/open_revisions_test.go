package mixing_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/testenv"
)

// A clock gives a router its host.
type clock func(*router) protocol.Host

func rightClock(r *router) protocol.Host { return r }
func unsetClock(r *router) protocol.Host { return clockless{r} }

func twoSetClocks(r *router) protocol.Host {
	if r.index < 2 {
		return r
	}
	return clockless{r}
}

// powerCycle restarts the first so many routers from what they have saved, lets them run without the rest, and returns the revision of the hub's answer.
func (w *world) powerCycle(t *testing.T, routers int, host clock, held *mesh.Revision) uint32 {
	t.Helper()
	w.Seed++ // which gives the processes new ids
	for _, r := range w.routers {
		if r.dead = r.index >= routers; r.dead {
			continue
		}
		cfg := protocol.Config{ID: r.id(), Epoch: epoch, Revisions: []*mesh.Revision{questions(), held}}
		if r.index > 0 {
			cfg.Seeds = []netip.AddrPort{w.routers[0].addr()}
		}
		if r.node != nil {
			cfg.Saved = r.node.Saved()
		}
		r.node = protocol.New(cfg, host(r), w.now)
		r.call(func() {})
	}
	w.runUntil(w.now + 5*epoch)
	result, why := w.routers[0].node.Latest(w.now)
	if result == nil {
		t.Fatalf("the hub has no answer: %v", why.Reason)
	}
	return result.Revision.Number
}

func TestARevisionThatWasAnsweredUnderOutlastsUnsetClocks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		routers, left int
		clocks        clock
	}{
		"a majority":            {8, 5, rightClock},
		"a minority":            {8, 3, rightClock},
		"most clocks never set": {8, 8, twoSetClocks},
		"a mesh of one":         {1, 1, rightClock},
	} {
		t.Run(name, func(t *testing.T) {
			w, r := unstarted(setting{Routers: c.routers, Latency: 50 * time.Millisecond}), revised(t, firstEpoch+13, 1, 300)
			before, after := w.powerCycle(t, c.routers, c.clocks, r), w.powerCycle(t, c.left, c.clocks, r)
			if before != 0 || after != 1 {
				t.Fatalf("revision %d is in force before the epoch, and %d after", before, after)
			}
			if w.powerCycle(t, c.left, unsetClock, r) != 1 {
				t.Errorf("%d of %d went back to the mesh file's questions", c.left, c.routers)
			}
			w.powerCycle(t, c.routers, unsetClock, r)
			for _, each := range w.routers {
				if result, _ := each.node.Latest(w.now); result == nil || result.Revision != r || result.Partition {
					t.Errorf("with all back and no date, %v serves %+v", each, result)
				}
			}
			if w.powerCycle(t, c.left, c.clocks, r) != 1 {
				t.Error("the revision did not come back with the time")
			}
		})
	}
}

func TestClocksThatWereAheadAlikeLeaveARevisionWaiting(t *testing.T) {
	t.Parallel()
	const routers = 8
	w, r := unstarted(setting{Routers: routers, Latency: 50 * time.Millisecond}), revised(t, firstEpoch+120, 1, 300)
	fast := func(r *router) protocol.Host { return misclocked{r, 2 * time.Hour} }
	w.powerCycle(t, routers, fast, r)
	var failure error
	if number := w.powerCycle(t, routers, rightClock, r); number != 0 {
		failure = fmt.Errorf("with all clocks right again, revision %d is in force before its epoch", number)
	}
	testenv.KnownBug(t, 286, failure)
}

func TestAMinoritysFastClocksLeaveARevisionWaiting(t *testing.T) {
	t.Parallel()
	const routers = 8
	fast := func(r *router) protocol.Host { return misclocked{r, 2 * time.Hour} }
	for few, clocks := range map[int][]clock{1: {unsetClock}, 3: {rightClock, unsetClock}} {
		w, r := unstarted(setting{Routers: routers, Latency: 50 * time.Millisecond}), revised(t, firstEpoch+120, 1, 300)
		if w.powerCycle(t, routers, rightClock, r) != 0 || w.powerCycle(t, few, fast, r) != 1 {
			t.Fatal("the clocks did not move the revision")
		}
		for _, clock := range clocks {
			if w.powerCycle(t, routers, clock, r) != 0 {
				t.Errorf("%d fast clocks have put it in force for all", few)
			}
		}
	}
}
