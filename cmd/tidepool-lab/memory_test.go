package main

import "testing"

func TestTheHeapOf4MillionGrowsTo68GBUnlessTheyNeedMore(t *testing.T) {
	for live, want := range map[int64]int{0: 100, 30e9: 100, 50e9: 36, 60e9: 25, 120e9: 25} {
		if got := gcPercent(4_000_000, live); got != want {
			t.Errorf("with %d bytes live, the heap grows by %d%%, want %d%%", live, got, want)
		}
	}
}
