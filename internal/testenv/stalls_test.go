package testenv

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyALateCoreIsAStall(t *testing.T) {
	at := func(ms int) time.Time { return time.UnixMilli(int64(ms)) }
	m := &Machine{ranAt: []time.Time{at(0), at(0)}}
	for core, runs := range [][]int{{40, 80, 200, 240, 280, 380, 420, 460, 500}, {30, 70, 100, 220, 260, 300, 340, 380, 420}} {
		for _, ms := range runs {
			m.ran(core, at(ms))
		}
	}
	for _, c := range []struct {
		from, until int
		want        []Stall
	}{
		{0, 500, []Stall{{at(80), at(220)}, {at(280), at(380)}, {at(420), at(500)}}},
		{0, 79, nil},
		{221, 279, nil},
		{300, 310, []Stall{{at(280), at(380)}}},
	} {
		if got := m.stallsAt(at(500), at(c.from), at(c.until)); !slices.Equal(got, c.want) {
			t.Errorf("from %d to %d ms: got %v, want %v", c.from, c.until, got, c.want)
		}
	}
}
