package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// askNumbers has the fields n0, n1 and so on, each by eight regions.
func (f *feed) askNumbers(fields int, unit string) {
	text := "[fields.region]\ntype = 'category'\nvalues = ['r0', 'r1', 'r2', 'r3', 'r4', 'r5', 'r6', 'r7']\n"
	for i := range fields {
		text += fmt.Sprintf("[fields.n%d]\ntype = 'number'\nby = ['region']\nunit = %q\n", i, unit)
	}
	var err error
	if f.questions, err = mesh.ParseQuestions([]byte(text)); err != nil {
		f.t.Fatal(err)
	}
}

// serveMean gives one answer in which each field has some mean, and twice that in each region.
func (f *feed) serveMean(routers, mean float64) {
	exactly := func(x float64) *tidepool.Number { return &tidepool.Number{Value: x, Low: x, High: x, Served: true} }
	counts, groups := map[string]tidepool.Number{}, map[string]tidepool.FieldFigures{}
	for _, region := range f.questions.Field("region").Values {
		counts[region], groups[region] = *exactly(routers), tidepool.FieldFigures{Mean: exactly(2 * mean)}
	}
	fields := map[string]tidepool.FieldFigures{"region": {Counts: counts}}
	for _, field := range numbersOf(f.questions) {
		fields[field.Name] = tidepool.FieldFigures{Mean: exactly(mean), By: map[string]map[string]tidepool.FieldFigures{"region": groups}}
	}
	f.now = f.now.Add(f.epoch / 2)
	answer := tidepool.Answer{Figures: tidepool.Figures{Count: *exactly(8 * routers), Fields: fields}}
	answer.Epoch.End = f.now
	f.Add(&answer, f.questions)
}

// ranges describes those of n0 in a period, over all routers and in r1.
func (f *feed) ranges(period tidepool.Period) string {
	trend, err := f.Trend(f.now, tidepool.HistoryQuery{Period: period, By: "region", Group: "r1"})
	if err != nil {
		f.t.Fatal(err)
	}
	var parts []string
	for _, p := range trend.Points {
		for _, mean := range []tidepool.Mean{p.Means[0], p.GroupMeans[0]} {
			if mean.Range != nil {
				parts = append(parts, fmt.Sprintf("%g in %g-%g", mean.Mean.Value, mean.Range.Low, mean.Range.High))
			}
		}
	}
	return strings.Join(parts, ", ")
}

func TestABadSpellShowsInItsStepThroughARestartAndARevision(t *testing.T) {
	f := newFeed(t, time.Minute, 2)
	expect := func(period tidepool.Period, want string) {
		t.Helper()
		if got := f.ranges(period); got != want {
			t.Errorf("the %s has %q, want %q", period, got, want)
		}
	}
	f.askNumbers(2, "ms")
	f.serveMean(5, 2)
	f.serveMean(5, 2)
	expect(tidepool.Month, "")
	f.serveMean(5, 30)
	f.serveMean(4, 2)
	f.serveMean(5, 1)
	const spell = "2 in 1-30, 4 in 2-60"
	expect(tidepool.Hour, "")
	expect(tidepool.Day, spell)

	f.askNumbers(1, "ms")
	f.restart(f.saved())
	f.serveMean(4, 2)
	expect(tidepool.Month, spell)

	f.skip(monthStep)
	f.askNumbers(3, "ms")
	f.serveMean(5, 7000)
	f.askNumbers(3, "s")
	f.serveMean(5, 7)
	f.restart(f.saved())
	expect(tidepool.Month, spell) // and none that mixes two units
}

func TestAnExtentHoldsItsNumberWithinAHundredth(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 4014))
	for i := range 10_000 {
		x := rng.NormFloat64() * math.Pow10(rng.IntN(40)-20) * float64(min(i, 1))
		s := extentOf(tidepool.Number{Value: x, Low: x, High: x, Served: true}).span()
		if !s.Served || s.Low > x || s.High < x || s.High-s.Low > math.Abs(x)/100 {
			t.Fatalf("%g is kept as %+v", x, s)
		}
	}
}

func TestAMonthWithEveryRangeFitsItsRation(t *testing.T) {
	f, rng := newFeed(t, 2*time.Hour, 2), rand.New(rand.NewPCG(2, 4014))
	f.askNumbers(maxMeans, "ms")
	var disk Saved
	wear := 0
	for range 32 * 24 {
		f.serveMean(5, rng.Float64())
		if saved := f.saved(); saved.Outdates(disk) {
			disk, wear = saved, store.Wear(disk, saved)
		}
	}
	t.Logf("a write is charged %d bytes, of a file of %d", wear, f.restart(disk))
	if perDay := 4 * wear; perDay > 256<<10 {
		t.Errorf("a day takes %d bytes", perDay)
	}
}
