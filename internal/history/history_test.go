package history

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

const day = 24 * time.Hour

var start = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// feed gives a history one answer every half epoch, for regions r0, r1 and so on.
type feed struct {
	*History
	t         *testing.T
	questions *mesh.Questions
	now       time.Time
	scope     tidepool.Scope
	// doubt is the relative half-width of every count.
	doubt float64
	// regionless routers are only in the count.
	regionless float64
	// ahead adds up the leaps of mesh time.
	ahead time.Duration
}

func newFeed(t *testing.T, epoch time.Duration, regions int) *feed {
	f := &feed{History: New(epoch), t: t, now: start}
	f.ask(regions)
	return f
}

func (f *feed) ask(regions int) {
	file, err := mesh.Parse(mesh.Reference(regions, time.Minute, mesh.NewKey()))
	if err != nil {
		f.t.Fatal(err)
	}
	f.questions = file.Revision.Questions
}

func (f *feed) run(length time.Duration, routers ...float64) {
	number := func(x float64) tidepool.Number {
		return tidepool.Number{Value: x, Low: x * (1 - f.doubt), High: x * (1 + f.doubt), Served: true}
	}
	counts, total := map[string]tidepool.Number{}, f.regionless
	uplinks := map[string]tidepool.FieldFigures{}
	for i, n := range routers {
		uplinks[fmt.Sprint("r", i)] = tidepool.FieldFigures{Mean: new(number(float64(10 + i))), Sum: new(number(n * float64(10+i)))}
		counts[fmt.Sprint("r", i)], total = number(n), total+n
	}
	answer := tidepool.Answer{Figures: tidepool.Figures{Count: number(total), Fields: map[string]tidepool.FieldFigures{
		"region":      {Counts: counts},
		"loss":        {Mean: new(number(0.1 / 7)), Sum: new(number(total * 0.1 / 7))},
		"uplink_mbps": {Mean: new(number(300.0 / 7)), Sum: new(number(total * 300 / 7)), By: map[string]map[string]tidepool.FieldFigures{"region": uplinks}},
	}}}
	f.scope.Alone = f.scope.Kind == tidepool.ScopePartition && total == 1
	for range length / (f.epoch / 2) {
		f.now = f.now.Add(f.epoch / 2)
		answer.Epoch, answer.Scope = tidepool.Epoch{ID: f.now.UnixNano() / int64(f.epoch/2), End: f.now}, f.scope
		f.SetClock(f.now, f.now.Sub(start)-f.ahead)
		f.Add(&answer, f.questions)
	}
}

// fall labels the answers from the next one on.
func (f *feed) fall(usual int64) {
	f.scope = tidepool.Scope{Kind: tidepool.ScopePartition, UsualCount: usual, Since: f.now.Add(f.epoch / 2)}
}

// leap sets all clocks. The label's time goes along.
func (f *feed) leap(by time.Duration) {
	f.ahead += by
	leap(by).move(&f.now, &f.scope.Since)
}

func (f *feed) heal() { f.scope = tidepool.Scope{} }

func (f *feed) trend(period tidepool.Period) tidepool.Trend {
	trend, err := f.Trend(f.now, tidepool.HistoryQuery{Period: period, By: "region"})
	if err != nil {
		f.t.Fatal(err)
	}
	return trend
}

func (f *feed) saved() Saved {
	saved, _ := f.Saved()
	return saved
}

// restart keeps only what was saved, by way of its JSON.
func (f *feed) restart(saved Saved) (bytes int) {
	text, err := json.Marshal(saved)
	var loaded Saved
	if err != nil || json.Unmarshal(text, &loaded) != nil {
		f.t.Fatal(err)
	}
	f.History = New(f.epoch)
	f.Restore(loaded)
	return len(text)
}

func TestHourFitsInFewPointsAndShowsRefusalsAsGaps(t *testing.T) {
	for _, epoch := range []time.Duration{2 * time.Second, 30 * time.Second, 45 * time.Second, time.Minute} {
		f := newFeed(t, epoch, 2)
		f.run(90*time.Minute, 3, 1)
		f.now = f.now.Add(9 * time.Minute)
		f.run(21*time.Minute, 3, 1)
		trend := f.trend(tidepool.Hour)
		points := trend.Points
		span := f.now.Sub(points[0].End)
		if len(points) > maxPoints || len(points) < maxPoints/3 || span > time.Hour || span < 57*time.Minute || !points[len(points)-1].End.Equal(f.now) {
			t.Errorf("epoch %v: %d points over %v, up to %v", epoch, len(points), span, points[len(points)-1].End)
		}
		gaps := 0
		for i := 1; i < len(points); i++ {
			if points[i].End.Sub(points[i-1].End).Seconds() >= 2*trend.StepSeconds {
				gaps++
			}
		}
		if gaps != 1 {
			t.Errorf("epoch %v: %d gaps, want 1", epoch, gaps)
		}
		f.now = f.now.Add(61 * time.Minute)
		if left := f.trend(tidepool.Hour).Points; len(left) > 0 {
			t.Errorf("epoch %v: %d points outlast the hour", epoch, len(left))
		}
	}
}

func TestMonthKeepsAShortOutageThroughARestartAWrongClockAndARevision(t *testing.T) {
	f := newFeed(t, 20*time.Minute, 2)
	f.run(10*day, 40, 8)
	f.run(10*time.Minute, 40, 3)
	outage := f.now
	f.run(10*day, 40, 8)
	want := f.trend(tidepool.Month)
	f.restart(f.saved())
	if got := f.trend(tidepool.Month); !reflect.DeepEqual(got, want) || len(got.Points) != 81 {
		t.Errorf("%d points after the restart, %d before", len(got.Points), len(want.Points))
	}

	now := f.now
	for _, years := range []int{-20, 20} {
		f.now = now.AddDate(years, 0, 0)
		f.run(day, 1, 0)
	}
	f.now = now
	f.ask(3)
	f.run(time.Hour, 40, 8, 0)
	var dips []string
	for _, p := range f.trend(tidepool.Month).Points {
		if p.Count.Value != 48 {
			dips = append(dips, fmt.Sprint(p.End, p.Counts["r1"].Value, p.Counts["r2"].Served))
		}
	}
	if want := fmt.Sprint(outage, 3, false); strings.Join(dips, "; ") != want {
		t.Errorf("dips: %q, want %q", dips, want)
	}
}

func TestTheMonthStaysWholeForFourWritesADayOnARouterThatKeepsCrashing(t *testing.T) {
	for _, life := range []int{1, 7, 24, 36, 1000} { // in hours
		f := newFeed(t, time.Hour, 16)
		f.doubt = 0.002
		var disk Saved
		writes, wear := 0, 0
		for hour := 1; hour <= 32*24; hour++ {
			f.run(time.Hour, slices.Repeat([]float64{250_000 + float64(hour)}, 16)...)
			if saved := f.saved(); saved.Outdates(disk) {
				disk, writes, wear = saved, writes+1, store.Wear(disk, saved)
			}
			if hour%life == 0 {
				f.History = New(f.epoch)
				f.Restore(disk)
			}
		}
		bytes := f.restart(disk)
		t.Logf("runs of %d h: %d writes, the last charged %d bytes, of a file of %d", life, writes, wear, bytes)
		if points := len(f.trend(tidepool.Month).Points); points < maxPoints || writes > 32*4+1 || wear > 9<<10 || bytes > 80<<10 {
			t.Errorf("that is too much, or %d points are too few", points)
		}
	}
}

func TestAnEarlierProgramsLastPointsAreAddedInTheirOwnColumns(t *testing.T) {
	for _, revised := range [][]float64{{40}, {40, 8, 3}} {
		f := newFeed(t, time.Hour, 2)
		f.run(4*day, 40, 8)
		daily := f.saved()
		daily.At = f.now
		f.ask(len(revised))
		f.run(18*time.Hour, revised...)
		want, latest := f.trend(tidepool.Month).Points, Latest(f.saved())
		latest.At, latest.Month = daily.At, latest.Month[len(latest.Month)-8:]
		f.restart(daily.With(latest))
		f.run(monthStep, revised...)
		last := len(want) - 1 // its step goes on
		if got := f.trend(tidepool.Month).Points; len(got) != len(want)+1 || !reflect.DeepEqual(got[:last], want[:last]) {
			t.Errorf("%d regions: got %+v, want %+v and one more", len(revised), got, want)
		}
	}
}

func TestCompactCountsHoldTheirBounds(t *testing.T) {
	for _, n := range []tidepool.Number{{Served: true}, {Value: 0.4, Low: -0.1, High: 0.6, Served: true}, {Value: 4e6 + 0.7, Low: 3_990_000.2, High: 4_010_000.1, Served: true}} {
		if got := countOf(n).number(); !got.Served || got.Low > max(0, n.Low) || got.High < n.High || got.High-got.Low > n.High-n.Low+2 {
			t.Errorf("%+v came back as %+v", n, got)
		}
	}
}

func TestAShortOutageKeepsItsOwnTimesInEveryPeriod(t *testing.T) {
	f := newFeed(t, time.Minute, 2)
	f.run(31*day+4*time.Hour, 40, 8)
	f.fall(48)
	since := f.scope.Since
	f.run(10*time.Minute, 40, 0)
	f.heal()
	f.run(20*time.Minute, 40, 8)
	check := func(period tidepool.Period, least int) {
		t.Helper()
		trend := f.trend(period)
		if cuts := trend.Cuts; len(cuts) != 1 || !cuts[0].Since.Equal(since) || cuts[0].Until.Sub(since) != 10*time.Minute || len(trend.Points) < least {
			t.Errorf("%s: %d points and cuts %+v, want one from %v", period, len(trend.Points), cuts, since)
		}
	}
	check(tidepool.Hour, 120)
	check(tidepool.Day, 96)
	check(tidepool.Month, 120)
	f.run(2*time.Hour, 40, 8)
	if cuts := f.trend(tidepool.Hour).Cuts; len(cuts) > 0 {
		t.Errorf("the hour still has %+v", cuts)
	}
	f.restart(f.saved())
	check(tidepool.Month, 120)
}

func TestBeingAloneHidesNothingElseInItsStep(t *testing.T) {
	f := newFeed(t, time.Minute, 2)
	f.run(10*time.Minute, 40, 8)
	f.fall(48)
	f.run(10*time.Minute, 40, 0)
	f.run(10*time.Minute, 1, 0)
	if points := f.trend(tidepool.Month).Points; len(points) != 1 || points[0].Count.Value != 40 {
		t.Errorf("the month has %+v", points)
	}
	points := f.trend(tidepool.Hour).Points
	if last := points[len(points)-1]; !last.Alone || last.Counts != nil || last.Means != nil {
		t.Errorf("a router alone speaks for the regions: %+v", last)
	}
}

func TestSumsAndTheMeansOfARegionOutlastARestartAndARevision(t *testing.T) {
	f := newFeed(t, time.Hour, 2)
	breakDown := func(regions int) {
		text := strings.Replace(string(mesh.Reference(regions, time.Minute, mesh.NewKey())), "[fields.uplink_mbps]", "[fields.uplink_mbps]\nby = ['region']", 1)
		file, err := mesh.Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		f.questions = file.Revision.Questions
	}
	breakDown(2)
	f.run(day, 6, 8)
	f.restart(f.saved())
	breakDown(3)
	f.run(day, 6, 8, 0)
	trend, err := f.Trend(f.now, tidepool.HistoryQuery{Period: tidepool.Month, By: "region", Group: "r1"})
	if err != nil || len(trend.Points) != 9 {
		t.Fatal(len(trend.Points), err)
	}
	for _, p := range trend.Points {
		all := p.Means[slices.IndexFunc(p.Means, func(m tidepool.Mean) bool { return m.Field == "uplink_mbps" })]
		if all.Sum.Value != 600 || len(p.GroupMeans) != 1 || p.GroupMeans[0].Mean.Value != 11 || p.GroupMeans[0].Sum.Value != 88 {
			t.Errorf("at %v: %+v and %+v", p.End, all, p.GroupMeans)
		}
	}
}

func TestCompactFiguresHoldTheirBoundsOrAreDropped(t *testing.T) {
	for x, kept := range map[float64]bool{0: true, 0.1: true, -0.1: true, 16_777_217: true, 3e-20: true, 1e37: true, 1e-60: false, -1e90: false} {
		got := figureOf(tidepool.Number{Value: x, Low: x, High: x, Served: true}).number()
		if got.Served != kept || kept && (got.Low > x || got.High < x || got.High-got.Low > 2e-7*max(x, -x)) {
			t.Errorf("%g came back as %+v", x, got)
		}
	}
}

func TestARestartNeitherEndsNorSplitsACut(t *testing.T) {
	for _, lasts := range []bool{false, true} {
		f := newFeed(t, time.Minute, 2)
		f.run(day, 40, 8)
		f.fall(48)
		f.run(time.Hour, 40, 0)
		f.restart(f.saved())
		if f.skip(time.Hour); lasts {
			f.run(time.Hour, 40, 0)
		}
		f.heal()
		f.run(f.epoch/2, 40, 8)
		if cuts := f.trend(tidepool.Month).Cuts; len(cuts) != 1 || cuts[0].EndUnseen == lasts || cuts[0].Until.Equal(f.now) != lasts {
			t.Errorf("lasting %v: %+v", lasts, cuts)
		}
	}
}

func TestTwoOutagesInOneStepBothShow(t *testing.T) {
	f := newFeed(t, time.Minute, 3)
	for _, routers := range [][]float64{{5, 0, 6}, {5, 4, 0}, {5, 2, 6}, {1, 4, 6}, {5, 4, 6}} {
		f.run(time.Minute, routers...)
	}
	points := f.trend(tidepool.Day).Points
	if p := points[0]; len(points) != 1 || p.Counts["r2"].High != 0 || len(p.Dips) != 2 || p.Dips["r0"].High != 1 || p.Dips["r1"].High != 0 {
		t.Errorf("got %+v", points)
	}
}

func TestANinthFieldLeavesEarlierSumsAlone(t *testing.T) {
	f := newFeed(t, time.Minute, 2)
	f.run(time.Minute, 6, 8)
	want, text := f.trend(tidepool.Hour).Points[0], f.questions.Text()
	for i := range maxMeans {
		text += fmt.Sprintf("[fields.a%d]\ntype = 'number'\n", i)
	}
	var err error
	if f.questions, err = mesh.ParseQuestions([]byte(text)); err != nil {
		t.Fatal(err)
	}
	f.run(time.Minute, 6, 8)
	if got := f.trend(tidepool.Hour).Points[0]; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAMeanKeepsTheUnitOfItsOwnQuestions(t *testing.T) {
	f := newFeed(t, 20*time.Minute, 2)
	for _, unit := range []string{"Mbit/s", "Gbit/s"} {
		f.questions.Field("uplink_mbps").Unit = unit
		f.run(day, 3, 1)
	}
	f.restart(f.saved())
	points := f.trend(tidepool.Month).Points
	if first, last := points[0].Means[1], points[len(points)-1].Means[1]; first.Unit != "Mbit/s" || last.Unit != "Gbit/s" {
		t.Errorf("the month goes from %+v to %+v", first, last)
	}
	if loss := points[0].Means[0]; loss.Unit != "fraction" {
		t.Errorf("a field from 0 to 1 is kept as %+v", loss)
	}
}

func TestARefusedCountHidesNoDip(t *testing.T) {
	of := func(x float64) count { return countOf(tidepool.Number{Value: x, Low: x, High: x, Served: true}) }
	region := &layout{Columns: []column{{Field: "region", Value: "r0"}}}
	dipped, refused := point{Count: of(10), Counts: []count{of(2)}, of: region}, point{Count: of(9), Counts: []count{countOf(tidepool.Number{})}, of: region}
	if got := merge(dipped, refused); got.Dips.Counts["r0"] != of(2) {
		t.Errorf("got %+v", got)
	}
}
