package mixing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/testenv"
)

// Over three routers and a hundredth are starved, but far fewer than a fifth.
func TestAFewRoutersOnABusyCoreAreCountedOrTheIDIsRefused(t *testing.T) {
	testenv.Long(t)
	const ids = 12
	for _, c := range []struct{ routers, starved, turn int }{{48, 7, 0}, {100, 8, 4}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(setting{Routers: c.routers, Turn: c.turn, Latency: 10 * time.Millisecond})
			w.runUntil(end)
			w.starve(c.starved, end+ids*epoch/2)
			var counts []float64
			for id := range meshtime.EpochID(ids + 5) {
				counts = append(counts, w.countAt(trialEpoch+2+id))
			}
			if slices.ContainsFunc(counts, func(n float64) bool { return n > 0 && n < float64(c.routers) }) || counts[len(counts)-1] == 0 {
				t.Errorf("the counts are %.0f", counts)
			}
		})
	}
}

// stallSome holds the last five routers up for a moment, well before a pass.
func (w *world) stallSome(id meshtime.EpochID) {
	for _, r := range w.routers[w.Routers-5:] {
		w.after(end+time.Duration(id-trialEpoch)*epoch/2-epoch/3-w.now, func() { r.pause(epoch / 40) })
	}
}

// Each count is short of the last, but none lacks a stalled router.
func TestAMeshWithChurnAnswersWhileSomeRoutersKeepStalling(t *testing.T) {
	t.Parallel()
	const routers, ids = 100, 4
	w := newWorld(setting{Routers: routers, Turn: 4, Latency: 10 * time.Millisecond})
	for i := range ids {
		w.stallSome(trialEpoch + meshtime.EpochID(i))
		w.after(end+time.Duration(i)*epoch/2-epoch/3, w.routers[10+i].kill)
	}
	for i := range ids {
		if count := w.countAt(trialEpoch + meshtime.EpochID(i)); int(count) != routers-i-1 {
			t.Errorf("after %d crashes the count is %v", i+1, count)
		}
	}
}

// Until it wakes, such a router is like one in a blackout. After a crash, no count shows that it is missing.
func TestARouterThatFirstStallsThroughTheHandInIsDoubtedIfManyHaveStalled(t *testing.T) {
	testenv.Long(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const routers = 100
			w := newWorld(setting{Seed: seed, Routers: routers, Turn: 4, Latency: 10 * time.Millisecond})
			w.stallSome(trialEpoch)
			w.stallSome(trialEpoch + 1)
			w.after(end-epoch/3, w.routers[10].kill)
			w.after(passStart+epoch/2-epoch/10+time.Duration(seed)*epoch/35, func() { w.routers[20].pause(epoch / 5) })
			if count := w.countAt(trialEpoch + 1); count < routers-1 {
				t.Errorf("the count is at most %v", count)
			}
		})
	}
}

func TestARouterIsDoubtedIfItsPauseAfterAnIdleSlotMayHaveBeenShort(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const routers = 60
			w := newWorld(setting{Seed: seed, Routers: routers, Turn: 4, Latency: 10 * time.Millisecond})
			w.stallSome(trialEpoch)
			w.stallSome(trialEpoch + 1)
			w.after(end+epoch/3-epoch/500, func() { w.routers[routers-1].pause(epoch/5 + epoch/200) })
			if count := w.countAt(trialEpoch + 1); count < routers {
				t.Errorf("the count is at most %v", count)
			}
		})
	}
}

// No slot shows that such a sleep hid no long cut, so each of them is a doubt.
func TestOpenRoutersThatKeepSleepingThroughSlotsDoNotSilenceTheRest(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 3021, threeRunning(t, func(seed uint64) string {
		const ids = 3
		w := newWorld(setting{Seed: seed, Routers: 100, Turn: 4, Latency: 10 * time.Millisecond})
		for i := range ids {
			for _, r := range w.routers[95:] {
				w.after(end+time.Duration(i)*epoch/2+epoch/14, func() { r.pause(epoch / 5) })
			}
		}
		return w.refusals(1, ids)
	}))
}
