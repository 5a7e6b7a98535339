package history

import (
	"reflect"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

func TestTheMonthStaysWholeOnARouterThatKeepsCrashing(t *testing.T) {
	for _, life := range []time.Duration{time.Hour, 7 * time.Hour, day, 36 * time.Hour} {
		f := newFeed(t, time.Hour, 2)
		var daily Saved
		var latest Latest
		var uptime time.Duration
		writes := 0
		for range 32 * 24 {
			f.run(time.Hour, 40, 8)
			uptime += time.Hour
			if saved, due := f.Due(f.now, uptime); due {
				daily = saved
			}
			if l := f.Latest(); l.Outdates(latest) {
				latest, writes = l, writes+1
			}
			if uptime >= life {
				uptime = 0
				f.restart(daily.With(latest))
			}
		}
		if points := len(f.trend(tidepool.Month).Points); points < maxPoints || writes > 32*4 {
			t.Errorf("runs of %v: %d points, for %d more writes", life, points, writes)
		}
	}
}

func TestARestartSoonAfterARevisionKeepsTheMonth(t *testing.T) {
	for _, revised := range [][]float64{{40}, {40, 8, 3}} {
		f := newFeed(t, time.Hour, 2)
		f.run(4*day, 40, 8)
		daily, _ := f.Due(f.now, 4*day)
		f.ask(len(revised))
		f.run(18*time.Hour, revised...)
		want := f.trend(tidepool.Month).Points
		f.restart(daily.With(f.Latest()))
		f.run(monthStep, revised...)
		last := len(want) - 1 // its step goes on
		if got := f.trend(tidepool.Month).Points; len(got) != len(want)+1 || !reflect.DeepEqual(got[:last], want[:last]) {
			t.Errorf("%d regions: got %+v, want %+v and one more", len(revised), got, want)
		}
	}
}
