package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/testenv"
)

// A router behind NAT is away while all that it knows are replaced. It could dial the new ones, but nobody is left to tell it of them.
func TestOpenRoutersThatLackEachOthersAddressesAreAllCounted(t *testing.T) {
	t.Parallel()
	for bug, restarts := range map[int]bool{12: true, 1380: false} {
		t.Run(fmt.Sprint(bug), func(t *testing.T) {
			t.Parallel()
			const old, young = 3, 3
			w, called := unstarted(setting{Routers: old + 1 + young, Latency: 20 * time.Millisecond}), map[*router]bool{}
			hidden := w.routers[old]
			w.meddle = func(p packet) []time.Duration {
				if called[p.to] = called[p.to] || p.from == hidden; p.to == hidden && (!called[p.from] || w.now < hidden.wakeAt) {
					return nil
				}
				return []time.Duration{0}
			}
			for _, r := range w.routers[:old+1] {
				r.boot()
			}
			w.runUntil(2 * epoch)
			disk := hidden.node.Saved()
			hidden.pause(2 * epoch)
			for _, r := range w.routers[old+1:] {
				r.boot()
			}
			w.runUntil(7 * epoch / 2)
			for _, r := range w.routers[:old] {
				r.kill()
			}
			if w.runUntil(4 * epoch); restarts {
				hidden.boot(func(cfg *protocol.Config) { cfg.Saved = disk })
			}
			w.later, w.Routers = 15, 1+young
			w.runUntil(10 * epoch)
			testenv.KnownBug(t, bug, w.wrongCount())
		})
	}
}

// The rest can talk with them, but a record is carried over one link only.
func TestOpenGroupsThatMeetThroughOneRouterAreAnswered(t *testing.T) {
	t.Parallel()
	twoGroups := func(from, to int) bool { return min(from, to) > 0 && from%2 != to%2 }
	for bug, c := range map[int]struct {
		setting
		failed func(from, to int) bool
	}{138: {setting{Routers: 17, Turn: 8}, twoGroups}, 240: {setting{Routers: 41, Turn: 16}, twoGroups}, 731: {setting{Routers: 28, Turn: 4}, failsOneWay}} {
		t.Run(fmt.Sprint(bug), func(t *testing.T) {
			t.Parallel()
			const ids = 10
			c.Latency = 40 * time.Millisecond
			w := newWorld(c.setting)
			w.runUntil(end)
			w.meddle = func(k packet) []time.Duration {
				if c.failed(k.from.index, k.to.index) {
					return nil
				}
				return []time.Duration{0}
			}
			var failure error
			for id := trialEpoch + 3; id < trialEpoch+3+ids && failure == nil; id++ {
				failure = w.refuses(id)
			}
			testenv.KnownBug(t, bug, failure)
		})
	}
}

// refuses plays an id's pass, and reports if the first router has no answer.
func (w *world) refuses(id meshtime.EpochID) error {
	w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
	if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r == nil {
		return fmt.Errorf("id %d is refused", id-trialEpoch)
	}
	return nil
}
