package mixing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/testenv"
)

// refusals runs through so many ids, counted from trialEpoch, and marks those that router 0 serves with + and the others with -.
func (w *world) refusals(first, ids meshtime.EpochID) (marks string) {
	for id := first; id < first+ids; id++ {
		w.runUntil(end + time.Duration(id+1)*epoch/2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, trialEpoch+id); r != nil && r.Epoch == trialEpoch+id {
			marks += "+"
		} else {
			marks += "-"
		}
	}
	return marks
}

// threeRunning plays up to the first seed that refuses three ids running.
func threeRunning(t *testing.T, play func(seed uint64) string) error {
	t.Helper()
	for seed := range uint64(10) {
		if marks := play(seed); strings.Contains(marks, "---") {
			return fmt.Errorf("seed %d: the ids went %s", seed, marks)
		}
	}
	return nil
}

// parted has 18 of 50 routers spend two passes behind a gateway.
func parted(seed uint64) (*world, wideGateway) {
	g := wideGateway{rest: 32, site: 18, reached: 32}
	w := g.part(seed)
	w.runUntil(end + 3*epoch/2)
	return w, g
}

func crashAfterARejoin(seed uint64) string {
	w, g := parted(seed)
	w.meddle = nil
	if w.refusals(4, 1) != "+" {
		return "no answer before the crash"
	}
	w.runUntil(w.now + epoch/8)
	for _, r := range w.routers[g.rest-14 : g.rest] {
		r.kill()
	}
	return w.refusals(6, 3)
}

func crashOfAGateway(seed uint64) string {
	w, g := parted(seed)
	w.runUntil(w.now + epoch/8)
	w.routers[g.rest].kill()
	return w.refusals(4, 3)
}

// fourKeepPausing pauses each of four routers of 12 for E/12 to E/5, about every 0.6 E.
func fourKeepPausing(seed uint64) string {
	w := newWorld(setting{Seed: seed, Routers: 12, Latency: time.Millisecond})
	w.runUntil(end)
	for _, r := range w.routers[8:] {
		for at := time.Duration(0); at < 9*epoch; {
			at += epoch/6 + time.Duration(w.rand.Int64N(int64(2*epoch/3)))
			pause := epoch/12 + time.Duration(w.rand.Int64N(int64(epoch/5-epoch/12)))
			w.after(at, func() { r.pause(pause) })
			at += pause
		}
	}
	return w.refusals(1, 18)
}

func TestOpenACrashAfterASiteHasRejoinedCostsAtMostTwoIDs(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 2900, threeRunning(t, crashAfterARejoin))
}

func TestOpenTheCrashOfAGatewayCostsAtMostTwoIDs(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 2900, threeRunning(t, crashOfAGateway))
}

func TestOpenFourRoutersThatKeepPausingDoNotSilenceTwelve(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 2901, threeRunning(t, fourKeepPausing))
}

// A silence is proof only if one in three of those asked is up, so this joiner is in doubt.
func TestOpenAJoinerWithFiveDeadSeedsWhoseLineComesUpLateCostsNoAnswer(t *testing.T) {
	t.Parallel()
	var failure error
	for seed := uint64(0); seed < 10 && failure == nil; seed++ {
		failure = lateLineCost(seed, 5)
	}
	testenv.KnownBug(t, 2902, failure)
}
