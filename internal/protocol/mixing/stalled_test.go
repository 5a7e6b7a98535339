package mixing_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

func TestOneStalledRouterCostsNoAnswer(t *testing.T) {
	stall := func(who role) fault { return fault{Do: pause, Who: who, For: epoch / 40} }
	// With these two, the flood of the slot after the epoch is lost, and the record is read when that slot is over.
	noFlood := func(who role) fault { return start.drop(anyone, who, only(wire.KindBeat, wire.KindWelcome), epoch/7) }
	late := func(to role, hold time.Duration) fault {
		return fault{At: step{Plus: -epoch / 100}, Do: delay, Who: client, To: to, Kinds: only(wire.KindHandIn), Hold: hold, For: epoch / 8}
	}
	for name, faults := range map[string][]fault{
		"it gets no record through": {stall(client), start.drop(client, anyone, only(wire.KindHandIn), epoch)},
		"it would be doubted":       {stall(client), noFlood(ward), late(ward, epoch/8), start.drop(client, executors, only(wire.KindHandIn), epoch)},
		"it would doubt another":    {stall(executor0), noFlood(executor0), late(executor0, epoch/12), start.drop(client, ward, only(wire.KindHandIn), epoch), start.drop(anyone, client, only(wire.KindReceipt), epoch/20)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				// No first attempt is sealed, as on busy machines.
				h := hardCase{faults: append(faults, start.drop(anyone, anyone, only(wire.KindSeal), epoch/8))}.on(seed)
				h.Routers, h.Turn = 48, 4
				if o := mustBeRight(t, h); o.complete < h.Routers*3/4 {
					t.Errorf("seed %d: %d of %d routers have an answer", seed, o.complete, h.Routers)
				}
			}
		})
	}
}

func TestTheLateRecordOfAStalledRouterCostsNoAttempt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		h := hardCase{faults: []fault{
			{Do: pause, Who: client, For: epoch / 40},
			start.hold(delay, client, anyone, only(wire.KindHandIn), epoch/10),
		}}.on(seed)
		h.Routers, h.Turn = 48, 4
		if o := mustBeRight(t, h); o.complete < h.Routers*3/4 || o.attempts() > 1 {
			t.Errorf("seed %d: %d of %d routers have an answer, after %d attempts", seed, o.complete, h.Routers, o.attempts())
		}
	}
}

// stallAll holds every router up for a moment in each of so many passes' epochs, as busy cores do.
func (w *world) stallAll(passes int) {
	for pass := range passes {
		for _, r := range w.routers {
			at := end + time.Duration(pass)*epoch/2 - epoch/5 - time.Duration(w.rand.Int64N(int64(epoch/4)))
			w.after(at-w.now, func() { r.pause(epoch / 40) })
		}
	}
}

// countAt is the most that the first router serves as the count of an id, or 0.
func (w *world) countAt(id meshtime.EpochID) float64 {
	w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
	if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil {
		return tally.LayoutOf(r.Revision.Questions).Count(r.Totals).High
	}
	return 0
}

func TestAMeshThatStallsAsAWholeLeavesNobodyOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, held := range []int{0, 1, 8} {
		for seed := range uint64(4) {
			w := newWorld(setting{Seed: seed, Routers: 40, Turn: 1 + int(seed%2), Latency: 10 * time.Millisecond})
			w.stallAll(1)
			w.runUntil(passStart - epoch/100)
			for _, r := range w.routers[w.Routers-held:] {
				r.pause(epoch / 6)
			}
			if count := w.countAt(trialEpoch); count < 40 && (count > 0 || held == 0) {
				t.Errorf("seed %d, with %d held up through the hand-in: the count is %v", seed, held, count)
			}
			if count := w.countAt(trialEpoch + 3); count < 40 {
				t.Errorf("seed %d, with %d held up: the count is %v after the stalls", seed, held, count)
			}
		}
	}
}

func TestAMeshThatKeepsStallingAnswersAgainAfterACrash(t *testing.T) {
	t.Parallel()
	const refused = 8
	w := newWorld(setting{Routers: 20, Latency: 10 * time.Millisecond})
	w.stallAll(refused + 2)
	w.runUntil(end - epoch/2 + epoch/4)
	w.routers[19].kill()
	for id := trialEpoch + refused; id <= trialEpoch+refused+1; id++ {
		if count := w.countAt(id); count < 19 || count >= 20 {
			t.Errorf("id %d has a count of %v", id-trialEpoch, count)
		}
	}
}

func TestACrashCostsAMeshThatKeepsStallingOneID(t *testing.T) {
	for _, routers := range []int{20, 150} {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			t.Parallel()
			w := newWorld(setting{Routers: routers, Latency: 10 * time.Millisecond})
			w.stallAll(4)
			w.runUntil(end - epoch/4)
			w.routers[routers-1].kill()
			if count := w.countAt(trialEpoch + 1); math.Floor(count) != float64(routers-1) {
				t.Errorf("the second id has a count of %v", count)
			}
		})
	}
}

// Their reservations show that the routers are not gone, however long the mesh has had no answer.
func TestAMeshThatKeepsStallingWaitsForRoutersThatReserve(t *testing.T) {
	t.Parallel()
	const passes = 12
	w := newWorld(setting{Routers: 20, Turn: 4, Latency: 10 * time.Millisecond})
	w.stallAll(passes)
	for pass := range meshtime.EpochID(passes) {
		w.runUntil(passStart + time.Duration(pass)*epoch/2 - epoch/100)
		for _, r := range w.routers[16:] {
			r.pause(epoch / 6)
		}
		w.runUntil(w.now + epoch/3)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, trialEpoch+pass); r != nil && tally.LayoutOf(r.Revision.Questions).Count(r.Totals).High < 20 {
			t.Errorf("id %d lacks routers", pass)
		}
	}
}

func TestALargerMeshThatStallsAsAWholeLeavesNotEvenOneOut(t *testing.T) {
	t.Parallel()
	w := newWorld(setting{Routers: 150, Latency: 10 * time.Millisecond})
	w.stallAll(1)
	w.runUntil(passStart - epoch/100)
	w.routers[149].pause(epoch / 6)
	if w.runUntil(end + epoch/2); w.wrongCount() != nil || !w.answeredBefore {
		t.Errorf("answered before: %v; %v", w.answeredBefore, w.wrongCount())
	}
}

// starve has each of the last so many routers stand still for up to E/5, again and again, until a moment.
func (w *world) starve(routers int, until time.Duration) {
	for _, r := range w.routers[w.Routers-routers:] {
		for at := w.now; at < until; {
			length := time.Duration(w.rand.Int64N(int64(epoch / 5)))
			at += epoch/20 + time.Duration(w.rand.Int64N(int64(epoch/2)))
			w.after(at-w.now, func() { r.pause(length) })
			at += length
		}
	}
}

// The starved routers hardly mix, so the mixers must hear of them in other ways.
func TestRoutersOnABusyCoreAreCountedOrTheIDIsRefused(t *testing.T) {
	testenv.Long(t)
	const ids = 12
	for _, c := range []struct{ routers, starved, turn int }{{24, 12, 0}, {24, 8, 0}, {48, 20, 4}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				w := newWorld(setting{Seed: seed, Routers: c.routers, Turn: c.turn, Latency: 10 * time.Millisecond})
				w.runUntil(end)
				w.starve(c.starved, end+ids*epoch/2)
				var counts []float64
				for id := range meshtime.EpochID(ids + 5) {
					counts = append(counts, w.countAt(trialEpoch+2+id))
				}
				if slices.ContainsFunc(counts, func(n float64) bool { return n > 0 && n < float64(c.routers) }) || counts[len(counts)-1] == 0 {
					t.Errorf("seed %d has the counts %.0f", seed, counts)
				}
			}
		})
	}
}
