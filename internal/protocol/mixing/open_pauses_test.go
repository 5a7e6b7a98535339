package mixing_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// unserved runs through the passes of some ids, and names those that a router has not served. It must serve the next.
func (w *world) unserved(t *testing.T, r *router, first, last, leapt meshtime.EpochID) error {
	t.Helper()
	var lost []meshtime.EpochID
	for id := first; id <= last+1; id++ {
		w.runUntil(end + time.Duration(id+1-trialEpoch)*epoch/2 - time.Second)
		if result, _ := r.node.Latest(w.now); result == nil || result.Epoch != id && result.Epoch != id+leapt {
			lost = append(lost, id-first)
		}
	}
	switch {
	case len(lost) == 0:
		return nil
	case lost[len(lost)-1] > last-first:
		t.Fatalf("%v has not recovered: it lacks ids %v, counted from the fault", r, lost)
	}
	return fmt.Errorf("%v lacks ids %v, counted from the fault", r, lost)
}

// steppable is a wall clock that a test can set.
type steppable struct {
	*router
	by *time.Duration
}

func (s steppable) Wall() (time.Time, bool) { return misclocked{s.router, *s.by}.Wall() }

func TestOpenALeapOfAllClocksCostsNoID(t *testing.T) {
	t.Parallel()
	const leap = 120
	w, by := unstarted(setting{Routers: 8, Latency: 20 * time.Millisecond}), new(time.Duration)
	for _, r := range w.routers {
		cfg := protocol.Config{ID: r.id(), Epoch: epoch, Revisions: []*mesh.Revision{questions()}, Seeds: []netip.AddrPort{w.routers[0].addr()}, Founding: r.founding()}
		r.node, r.dead = protocol.New(cfg, steppable{r, by}, 0), false
		r.call(func() {})
	}
	w.runUntil(end + epoch/4)
	*by = leap * epoch / 2
	testenv.KnownBug(t, 122, w.unserved(t, w.routers[0], trialEpoch+1, trialEpoch+3, leap))
}

// The revision is due already, and is submitted in an epoch's last quarter, or as its pass starts.
func TestOpenARevisionThatIsDueCostsNoID(t *testing.T) {
	t.Parallel()
	for bug, ahead := range map[int]time.Duration{125: epoch / 8, 850: epoch / 30} {
		w, r := unstarted(setting{Routers: 8, Latency: 20 * time.Millisecond}), revised(t, firstEpoch, 1, 300)
		for _, each := range w.routers {
			each.boot(trusting(r))
		}
		w.runUntil(end - ahead)
		hub := w.routers[0]
		hub.call(func() {
			if err := hub.node.Revise(w.now, r); err != nil {
				t.Fatal(err)
			}
		})
		testenv.KnownBug(t, bug, w.unserved(t, hub, trialEpoch, trialEpoch, 0))
	}
}

// The pause is a blur, and is over long before the pass.
func TestOpenARouterThatSleptThroughTwoSlotsServesEachID(t *testing.T) {
	t.Parallel()
	w := newWorld(setting{Routers: 8, Latency: 20 * time.Millisecond})
	w.runUntil(end + epoch/6 - time.Second)
	sleeper := w.routers[5]
	sleeper.pause(epoch/6 + 2*time.Second)
	testenv.KnownBug(t, 143, w.unserved(t, sleeper, trialEpoch+1, trialEpoch+3, 0))
}

// All start just after an epoch has begun, so the pass of the next is the only one that can count them within two epochs.
// Its leader is elected in its first slots, whose beats are lost here. A launch on uneven lines does the like by chance.
func TestOpenANewMeshAnswersWithinTwoEpochs(t *testing.T) {
	t.Parallel()
	const start = epoch / 24
	launch := func(lossy time.Duration) *protocol.Result {
		w := unstarted(setting{Routers: 12, Latency: 20 * time.Millisecond})
		w.runUntil(start)
		w.meddle = func(p packet) []time.Duration {
			if p.kind() == wire.KindBeat && w.now < lossy {
				return nil
			}
			return []time.Duration{0}
		}
		for _, r := range w.routers {
			r.boot()
		}
		w.runUntil(start + 2*epoch)
		result, _ := w.routers[0].node.Latest(w.now)
		return result
	}
	if launch(0) == nil {
		t.Fatal("it has no answer even without loss")
	}
	var failure error
	if launch(epoch/2+epoch/6) == nil {
		failure = fmt.Errorf("two epochs after its start, the mesh has no answer")
	}
	testenv.KnownBug(t, 830, failure)
}

func TestOpenEveryRouterMixes(t *testing.T) {
	t.Parallel()
	w := newWorld(setting{Routers: 140, Latency: 20 * time.Millisecond})
	w.runUntil(end + epoch + epoch/2)
	mixers := 0
	for _, r := range w.routers {
		if r.node.Role().Mixer {
			mixers++
		}
	}
	var failure error
	if mixers < len(w.routers) {
		failure = fmt.Errorf("%d of %d routers mix", mixers, len(w.routers))
	}
	testenv.KnownBug(t, 2317, failure)
}
