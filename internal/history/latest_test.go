package history

import (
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
