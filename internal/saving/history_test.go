package saving

import (
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/protocol/stopwatch"
	"tidepool.example/tidepool/internal/store"
)

func withCutAt(at time.Duration) History {
	return History{Saved: history.Saved{Cuts: []tidepool.Cut{{Since: someDay.Add(at)}}}}
}

func TestTheHistoryIsWrittenForNewsAndAtAStop(t *testing.T) {
	writes := 0
	s := HistorySaver{Write: func(History) error { writes++; return nil }}
	for i, step := range []struct {
		cut      time.Duration
		stopping bool
		writes   int
	}{{0, false, 1}, {0, false, 1}, {time.Minute, false, 2}, {time.Minute, true, 3}} {
		if s.Consider(withCutAt(step.cut), step.stopping, 0, someDay); writes != step.writes {
			t.Errorf("%d writes after step %d", writes, i)
		}
	}
}

func TestANewStopwatchIsWorthAWriteOfTheHistoryOnlyAFewTimes(t *testing.T) {
	writes := 0
	s := HistorySaver{OnDisk: withCutAt(0), Write: func(History) error { writes++; return nil }}
	for name := range 10 {
		current := withCutAt(0)
		current.Stopwatch.Reading = stopwatch.Reading{Lap: stopwatch.Lap{Name: uint64(name + 1)}, Witnessed: time.Second}
		for range 3 {
			s.Consider(current, false, 0, someDay)
		}
		if writes != min(name+1, promptMarkWrites) {
			t.Fatalf("%d writes for %d stopwatches", writes, name+1)
		}
	}
}

func TestACrashLoopKeepsTheHistorysRationAndSaysWhatWaits(t *testing.T) {
	var onDisk History
	wear := 0
	for at := time.Duration(0); at < 24*time.Hour; at += time.Minute {
		s := HistorySaver{OnDisk: onDisk, Write: func(h History) error {
			onDisk, wear = h, wear+store.Wear(onDisk, h)
			return nil
		}}
		if s.Consider(withCutAt(at), false, time.Second, someDay.Add(at)); s.Delayed() != withCutAt(at).Outdates(onDisk.Saved) {
			t.Fatalf("at %v, delayed is %v", at, s.Delayed())
		}
	}
	if most := int(2 * historyRation); wear > most*102/100 || wear < most*98/100 {
		t.Errorf("%d bytes in a day, of %d", wear, most)
	}
}
