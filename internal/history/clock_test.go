package history

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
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
		f.restart(f.saved())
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

func TestSettingTheClocksLeavesAnOutageItsLength(t *testing.T) {
	for _, by := range []time.Duration{-3650 * day, -time.Hour, -5 * time.Minute, 5 * time.Minute, time.Hour, 3650 * day} {
		for _, labeled := range []bool{false, true} {
			f := threeRegions(t)
			if labeled {
				f.fall(48)
			}
			f.run(10*time.Minute, 20, 16, 6)
			f.run(10*time.Minute, 20, 16, 0)
			f.leap(by)
			f.skip(5 * time.Minute)
			leap(3 * time.Minute).move(&f.scope.Since) // the side cannot tell refusals from the leap
			f.run(5*time.Minute, 20, 16, 0)
			f.heal()
			f.run(time.Minute, 20, 16, 12)
			m := by.Minutes()
			f.expect(fmt.Sprintf("r2 12>0: 6 in %g-%g, 6 in %g-%g, until %g", m+10, m+11, m+20, m+21, m+41))
			if cuts := f.trend(tidepool.Month).Cuts; labeled && (len(cuts) != 1 || cuts[0].Until.Sub(cuts[0].Since) != 30*time.Minute) {
				t.Errorf("after a leap of %v the cuts are %+v", by, cuts)
			}
		}
	}
}

func TestWhatIsNoLongerAskedStaysInThePointsThatHaveIt(t *testing.T) {
	f := newFeed(t, time.Hour, 3)
	f.run(day, 40, 8, 5)
	f.ask(2)
	f.run(day, 40, 8)
	points := f.trend(tidepool.Month).Points
	if first, last := points[0].Counts, points[len(points)-1].Counts; len(first) != 3 || first["r2"].Value != 5 || len(last) != 2 {
		t.Errorf("with two regions the month begins with %v and ends with %v", first, last)
	}
	if err := f.Keeps(f.questions, "region", "r2"); err != nil || f.Keeps(f.questions, "region", "r3") == nil {
		t.Errorf("the former region is refused (%v), or one that never was is not", err)
	}
	f.restart(f.saved())
	f.ask(3)
	f.run(time.Hour, 40, 8, 5)
	if counts := f.trend(tidepool.Month).Points[0].Counts; counts["r2"].Value != 5 {
		t.Errorf("with the third region back the month begins with %v", counts)
	}
}

// The districts fill the room for counts, which once was all that the counts of every earlier revision had too.
func TestALargeCategoryThatComesAndGoesTakesNoCountFromEarlierPoints(t *testing.T) {
	f := newFeed(t, time.Hour, 3)
	f.run(day, 40, 8, 5)
	for _, c := range []struct {
		field  string
		values int
	}{{"district", 70}, {"ward", 64}, {"zone", 2}} {
		var values []string
		for i := range c.values {
			values = append(values, fmt.Sprintf("'v%d'", i))
		}
		q, err := mesh.ParseQuestions(fmt.Appendf(nil, "locality = %[1]q\n[fields.%[1]s]\ntype = 'category'\nvalues = [%s]", c.field, strings.Join(values, ",")))
		if err != nil {
			t.Fatal(err)
		}
		counts := map[string]tidepool.Number{}
		for _, value := range q.Field(c.field).Values {
			counts[value] = tidepool.Number{Value: 1, Low: 1, High: 1, Served: true}
		}
		f.now = f.now.Add(day)
		f.Add(&tidepool.Answer{
			Heading: tidepool.Heading{Epoch: tidepool.Epoch{End: f.now}},
			Figures: tidepool.Figures{Count: counts["v0"], Fields: map[string]tidepool.FieldFigures{c.field: {Counts: counts}}},
		}, q)
	}
	for _, when := range []string{"before", "after"} {
		for by, values := range map[string]int{"region": 3, "district": maxColumns, "ward": 64, "zone": 2} {
			trend, err := f.Trend(f.now, tidepool.HistoryQuery{Period: tidepool.Month, By: by})
			whole := func(p tidepool.Point) bool {
				return len(p.Counts) == values && (p.Counts["v1"].Value == 1 || p.Counts["r2"].Value == 5)
			}
			if err != nil || !slices.ContainsFunc(trend.Points, whole) || f.Keeps(f.questions, by, "") != nil {
				t.Errorf("%s a restart, no point has the counts by %s: %v", when, by, err)
			}
		}
		if when == "before" {
			f.restart(f.saved())
		}
	}
}

// The clocks are an hour slow. The process restarts in an outage, and they are set while it is down, or afterwards.
func TestSettingTheClocksMovesATimeThatAnEarlierProcessOfTheBootHasSaved(t *testing.T) {
	const began = day + 15*time.Minute
	for _, answersFirst := range []bool{false, true} {
		f := threeRegions(t)
		f.run(day, 20, 16, 12)
		f.fall(48)
		f.run(10*time.Minute, 20, 16, 0)
		want, bootedAt := f.scope.Since.Add(time.Hour), f.BootedAt(0)
		f.restart(f.saved())
		if f.ResumeClock(bootedAt, began); answersFirst {
			f.SetClock(bootedAt.Add(began+f.epoch), f.epoch)
		}
		f.SetClock(bootedAt.Add(began+time.Hour+2*f.epoch), 2*f.epoch)
		if since := f.cuts.all[0].Since; !since.Equal(want) {
			t.Errorf("the cut is dated %v early", want.Sub(since))
		}
	}
}

func TestSettingTheClocksMovesATimeFromBeforeARebootIfPeersHaveKeptThatTime(t *testing.T) {
	f := threeRegions(t)
	f.run(day, 20, 16, 12)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 0)
	want := f.scope.Since.Add(time.Hour)
	f.restart(f.saved())
	f.ResumeRun(f.now.Add(time.Minute), time.Second)
	f.SetClock(f.now.Add(time.Hour+2*time.Minute), time.Second+time.Minute)
	if since := f.cuts.all[0].Since; !since.Equal(want) {
		t.Errorf("the cut is dated %v early", want.Sub(since))
	}
}

func TestSettingTheClocksMovesASavedTimeIfPeersHaveMeasuredTheTimeOff(t *testing.T) {
	for name, c := range map[string]struct {
		setBy, want time.Duration
		answered    bool
	}{
		"ahead":             {time.Hour, time.Hour, false},
		"back":              {-time.Hour, -time.Hour, false},
		"only drift":        {5 * time.Minute, 0, false},
		"measured too late": {time.Hour, 0, true},
	} {
		f := threeRegions(t)
		f.run(day, 20, 16, 12)
		f.fall(48)
		f.run(10*time.Minute, 20, 16, 0)
		since, startedAt := f.scope.Since, f.now.Add(10*time.Hour+c.setBy)
		f.restart(f.saved())
		if c.answered {
			f.SetClock(startedAt, 0)
		}
		if bootedAt, began := f.now.Add(-day), day+10*time.Hour; f.MissedLeap(bootedAt, began, startedAt) {
			f.ResumeClock(bootedAt, began)
		}
		f.SetClock(startedAt.Add(time.Second), time.Second)
		if moved := f.cuts.all[0].Since.Sub(since); moved != c.want {
			t.Errorf("%s: the cut has moved by %v", name, moved)
		}
	}
}

func TestATimeFromBeforeAPowerCutStaysPutThroughARestart(t *testing.T) {
	f := threeRegions(t)
	f.run(day, 20, 16, 12)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 0)
	since := f.scope.Since
	f.restart(f.saved())
	bootedAt := f.now
	f.run(5*time.Minute, 20, 16, 0)
	f.restart(f.saved())
	f.ResumeClock(bootedAt, 5*time.Minute)
	f.SetClock(f.now.Add(time.Hour), 0)
	if got := f.cuts.all[0].Since; !got.Equal(since) {
		t.Errorf("the cut has moved by %v", got.Sub(since))
	}
}

func TestSettingTheClocksLeavesTheTimesFromBeforeAPowerCut(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, time.Hour} {
		f := threeRegions(t)
		f.run(day, 20, 16, 12)
		f.fall(48)
		f.run(10*time.Minute, 20, 16, 0)
		since := f.scope.Since
		f.restart(f.saved())
		boot := f.now.Add(time.Hour)
		f.SetClock(boot.Add(wrong), 0)
		f.cuts.note(census{At: boot.Add(wrong + f.epoch), Scope: f.scope}, f.epoch)
		f.SetClock(boot.Add(2*f.epoch), 2*f.epoch)
		if cuts := f.cuts.all; len(cuts) != 1 || !cuts[0].Since.Equal(since) || !cuts[0].Until.Equal(boot.Add(f.epoch)) {
			t.Errorf("with clocks off by %v, the cut since %v is %+v", wrong, since, cuts)
		}
	}
}

// The points that make room for a wrong clock's are those that the true time has put out of the month.
func TestAClockThatStaysWrongForDaysCostsTheMonthOnlyThoseDays(t *testing.T) {
	for name, wrongBy := range map[string]time.Duration{"unset": -56 * 365 * day, "years ahead": 3650 * day, "ten days ahead": 10 * day, "a week behind": -7 * day, "months behind": -70 * day} {
		for _, spell := range []time.Duration{day, 5 * day, 20 * day} {
			f, off := newFeed(t, time.Hour, 1), newFeed(t, time.Hour, 1)
			f.run(35*day, 40)
			off.run(35*day, 40)
			f.restart(f.saved())
			f.skip(wrongBy)
			from := f.now.Truncate(6 * time.Hour)
			f.run(spell, 20)
			until := f.now
			f.restart(f.saved())
			off.skip(spell)
			f.now = off.now
			for passed := range 35 {
				got := f.trend(tidepool.Month).Points
				for _, want := range off.trend(tidepool.Month).Points {
					step := want.End.Truncate(6 * time.Hour)
					if wrongBy > 0 && !step.Before(from) && !step.After(until) {
						continue // see the next test
					}
					if !slices.ContainsFunc(got, func(p tidepool.Point) bool { return p.End.Truncate(6 * time.Hour).Equal(step) }) {
						t.Fatalf("%s for %v: %d days later the month lacks %v, which a router that was off instead has", name, spell, passed, want.End)
					}
				}
				f.run(day, 40)
				off.run(day, 40)
			}
		}
	}
}

// The same happens if the first clock is right, the router is then off for nine days, and the last clock is behind. Then the earlier points must stay.
func TestOpenPointsOfAClockThatWasAheadGiveWayWhenTheirTimeComes(t *testing.T) {
	f := newFeed(t, time.Hour, 1)
	f.run(day, 40)
	f.restart(f.saved())
	f.skip(10 * day)
	f.run(day, 20)
	f.restart(f.saved())
	f.skip(-10 * day)
	f.run(12*day, 40)
	var failure error
	if points := f.trend(tidepool.Month).Points; slices.ContainsFunc(points, func(p tidepool.Point) bool { return p.Count.Value == 20 }) {
		failure = errors.New("a day of the month has the counts of another")
	}
	testenv.KnownBug(t, 119, failure)
}
