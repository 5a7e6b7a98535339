package history

import (
	"reflect"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

func TestABootWithAWrongClockAndOldQuestionsLeavesAFullMonthAlone(t *testing.T) {
	for name, boot := range map[string]time.Time{
		"unset": time.Unix(86400, 0), "years ahead": start.Add(3650 * day), "a week behind": start.Add(28 * day), "before the month": start,
	} {
		f := newFeed(t, time.Hour, 3)
		f.run(35*day, 40, 8, 5)
		now := f.now
		month := func() []tidepool.Point {
			trend, err := f.Trend(now, tidepool.HistoryQuery{Period: tidepool.Month, By: "region", Group: "r2"})
			if err != nil {
				t.Fatal(err)
			}
			return trend.Points
		}
		want := month()
		saved, _ := f.Due(now, 35*day)
		f.restart(saved)
		f.now = boot
		f.ask(2)
		f.run(2*time.Hour, 20, 8)
		f.now = now
		f.ask(3)
		f.run(time.Hour, 41, 8, 5)
		if got := month(); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: the month has changed, and has %d of its %d points", name, len(got), len(want))
		}
	}
}

func TestWhatIsNoLongerAskedIsSavedButNotServed(t *testing.T) {
	f := newFeed(t, time.Hour, 3)
	f.run(day, 40, 8, 5)
	f.ask(2)
	f.run(day, 40, 8)
	if counts := f.trend(tidepool.Month).Points[0].Counts; len(counts) != 2 {
		t.Errorf("with two regions the month begins with %v", counts)
	}
	saved, _ := f.Due(f.now, 2*day)
	f.restart(saved)
	f.ask(3)
	f.run(time.Hour, 40, 8, 5)
	if counts := f.trend(tidepool.Month).Points[0].Counts; counts["r2"].Value != 5 {
		t.Errorf("with the third region back the month begins with %v", counts)
	}
}
