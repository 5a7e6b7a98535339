package daemon

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func TestWatchdogReportsEachStallOnceAndInFull(t *testing.T) {
	w := watchdog{tolerance: time.Second}
	for _, c := range []struct{ now, due, lost time.Duration }{{1, 1, 0}, {3, 2, 0}, {30, 4, 27}, {30, 4, 0}, {31, 31, 0}, {33, 31, 2}} {
		if got := w.lost(c.now*1e9, c.due*1e9); got != c.lost*1e9 {
			t.Errorf("at %d s: lost %v", c.now, got)
		}
	}
}

func TestALongQueueThatIsBeingReadIsNoStall(t *testing.T) {
	w := newWatchdog(time.Minute, mesh.Seats)
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		if lost := w.lostBefore(now, func() time.Duration { return 5 * time.Second }); lost > 0 {
			t.Fatalf("at %v it lost %v", now, lost)
		}
	}
}

func TestWatchdogReportsEveryStopThatMatters(t *testing.T) {
	const epoch = 48 * time.Second
	t.Run("mixers", func(t *testing.T) { stopAtRandom(t, newWatchdog(epoch, mesh.Mixers), epoch, epoch/32) })
	t.Run("seats", func(t *testing.T) { stopAtRandom(t, newWatchdog(epoch, mesh.Seats), epoch, epoch/8) })
}

// stopAtRandom stops models of the loop, with work and datagrams at random times, once each.
// A stop that is longer than the grain must be reported in full, and none by more than that too long.
func stopAtRandom(t *testing.T, fresh watchdog, epoch, grain time.Duration) {
	t.Helper()
	run := 2 * epoch
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func(most time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(most))) }
	times := func() []time.Duration {
		list := []time.Duration{2 * run}
		for range rng.IntN(40) {
			list = append(list, draw(run))
		}
		return slices.Sorted(slices.Values(list))
	}
	for range 5000 {
		w, work, datagrams := fresh, times(), times()
		from, length := draw(epoch), draw(epoch/3)
		heldUp := slices.ContainsFunc(slices.Concat(work, datagrams), func(at time.Duration) bool { return at >= from && at < from+length-epoch/60 })
		var reports []time.Duration
		for now, due := time.Duration(0), time.Duration(0); now < run; due = min(now+w.longestSleep, work[0]) {
			if now = max(now, min(due, datagrams[0])); now >= from {
				now = max(now, from+length)
			}
			reports = append(reports, w.lost(now, due))
			if datagrams[0] <= now {
				reports = append(reports, w.lostBefore(now, func() time.Duration { return now - datagrams[0] }))
				datagrams = datagrams[1:]
			}
			for work[0] <= now {
				work = work[1:]
			}
		}
		lost := slices.Max(reports)
		switch {
		case heldUp && lost == 0, length > grain && lost < length, length <= epoch/64 && lost > 0, lost > length+grain, w.stalls > 1:
			t.Fatalf("a stop of %v at %v gave %d reports of up to %v", length, from, w.stalls, lost)
		}
	}
}
