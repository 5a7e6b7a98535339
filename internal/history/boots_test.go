package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

// outage is a feed that has lost a region for good, and whose routers boot and have their clocks set.
type outage struct {
	*feed
	// wrongBy is how far mesh time is ahead of the truth, and fell is the true time of the fall.
	wrongBy time.Duration
	fell    time.Time
	// booted is the true time of the last boot, and began that of the process's start.
	booted, began time.Time
	log           []string
}

func newOutage(t *testing.T, wrongBy time.Duration) *outage {
	o := &outage{feed: threeRegions(t), wrongBy: wrongBy, booted: start, began: start}
	o.leap(wrongBy)
	o.Confirm(wrongBy == 0)
	o.run(10*time.Minute, 20, 16, 12)
	o.fall(48)
	o.fell = o.scope.Since.Add(-wrongBy)
	o.run(10*time.Minute, 20, 16, 0)
	return o
}

func (o *outage) truth() time.Time { return o.now.Add(-o.wrongBy) }

// unset is the error of a clock that shows so long after 1970.
func (o *outage) unset(after time.Duration) time.Duration {
	return time.Unix(0, 0).Add(after).Sub(o.truth())
}

func (o *outage) set(wrongBy time.Duration) {
	o.log = append(o.log, fmt.Sprint("set to ", wrongBy))
	o.leap(wrongBy - o.wrongBy)
	o.wrongBy = wrongBy
}

// powerCut keeps the label's length, as the side does.
func (o *outage) powerCut(length, wrongBy time.Duration) {
	o.log = append(o.log, fmt.Sprint("off for ", length))
	o.restart(o.saved())
	leap(length).move(&o.now, &o.scope.Since)
	o.set(wrongBy)
	o.booted, o.began, o.ahead = o.truth(), o.truth(), o.now.Sub(start)
}

func (o *outage) restartProcess() {
	o.log = append(o.log, "restart")
	bootedAt := o.BootedAt(o.began.Sub(o.booted))
	o.restart(o.saved())
	o.began, o.ahead = o.truth(), o.now.Sub(start)
	o.ResumeClock(bootedAt, o.began.Sub(o.booted))
}

// wander plays some boots and settings of clocks that are unset, stale or right, and then puts them right.
func (o *outage) wander(rng *rand.Rand) {
	minutes := func(most int) time.Duration { return time.Duration(1+rng.IntN(most)) * time.Minute }
	clock := func() time.Duration {
		return []time.Duration{o.unset(time.Hour + minutes(30)), -30*day - minutes(3000), 0}[rng.IntN(3)]
	}
	for range 1 + rng.IntN(6) {
		switch rng.IntN(4) {
		case 0:
			o.powerCut(minutes(300), clock())
		case 1:
			o.restartProcess()
		case 2:
			o.restartProcess()
			fallthrough
		default:
			if o.wrongBy != 0 {
				o.set(clock())
			}
		}
		o.run(minutes(20), 20, 16, 0)
	}
	o.set(0)
	o.run(5*time.Minute, 20, 16, 0)
}

func TestAnOutageKeepsItsTrueDateThroughAnyBootsAndLeaps(t *testing.T) {
	for seed := range uint64(500) {
		o := newOutage(t, 0)
		o.wander(rand.New(rand.NewPCG(seed, 1)))
		if losses := o.Losses().Current; len(losses) != 1 || !losses[0].Since.Equal(o.fell) {
			t.Errorf("seed %d, %q: the loss of %v is %+v", seed, o.log, o.fell, losses)
		}
		// A power cut under right clocks is a gap like any other, after which a label of another time is another cut.
		cuts := o.cuts.all
		for i, cut := range cuts {
			if i == 0 && (cut.Undated || !cut.Since.Equal(o.fell)) || i > 0 && cut.Since.Before(cuts[i-1].Until) || cut.Until.After(o.now) {
				t.Errorf("seed %d, %q: the cut of %v is %+v", seed, o.log, o.fell, cuts)
				break
			}
		}
	}
}

func TestAnOutageThatAWrongClockHasDatedIsExactOrSaysSo(t *testing.T) {
	for seed := range uint64(500) {
		o := newOutage(t, []time.Duration{-20 * day, time.Unix(3600, 0).Sub(start)}[seed%2])
		o.wander(rand.New(rand.NewPCG(seed, 2)))
		losses := o.Losses().Current
		if len(losses) != 1 || losses[0].Since.After(o.now) || losses[0].Since.Before(o.fell.Add(-40*day)) || !losses[0].Undated && !losses[0].Since.Equal(o.fell) {
			t.Errorf("seed %d, %q: the loss of %v is %+v", seed, o.log, o.fell, losses)
		}
		if cut := o.CurrentCut(); !cut.Undated && cut.Since.Before(o.fell) {
			t.Errorf("seed %d, %q: the cut of %v is %+v", seed, o.log, o.fell, cut)
		}
	}
}

func TestAnOutageIsUndatedIfClocksThatWentOnFromTheirOldTimeAreSet(t *testing.T) {
	o := newOutage(t, -time.Hour)
	o.powerCut(0, -time.Hour)
	o.run(5*time.Minute, 20, 16, 0)
	o.set(0)
	o.run(5*time.Minute, 20, 16, 0)
	if l := o.Losses().Current[0]; !l.Undated || !o.CurrentCut().Undated {
		t.Errorf("the loss of %v is %+v, and the cut %+v", o.fell, l, o.CurrentCut())
	}
}

func TestACutIsListedOnceAfterBootsWithClocksThatAreBehind(t *testing.T) {
	for _, setByBoot := range []bool{false, true} {
		o := newOutage(t, 0)
		for _, wrongBy := range []time.Duration{-day, o.unset(day), -3 * day} {
			o.powerCut(time.Hour, wrongBy)
			o.run(5*time.Minute, 20, 16, 0)
		}
		o.run(5*time.Minute, 19, 16, 0)
		if setByBoot {
			o.powerCut(time.Hour, 0)
		} else {
			o.set(0)
		}
		o.run(5*time.Minute, 20, 16, 0)
		cuts := o.trend(tidepool.Month).Cuts
		if len(cuts) != 1 || !cuts[0].Since.Equal(o.fell) || !cuts[0].Until.IsZero() || cuts[0].EndUnseen || cuts[0].Undated || cuts[0].Fewest.Value != 35 {
			t.Errorf("the cut of %v is %+v", o.fell, cuts)
		}
	}
}

// Clocks that start from one time at each boot give each run of mesh time the same name.
func TestARunThatOnlyHasTheSavedOnesNameMovesNoDate(t *testing.T) {
	o := newOutage(t, -day)
	o.run(day, 20, 16, 0)
	o.powerCut(time.Minute, -3*day)
	o.ResumeRun(o.now, 0)
	o.run(5*time.Minute, 20, 16, 0)
	o.set(0)
	o.run(5*time.Minute, 20, 16, 0)
	if since := o.Losses().Current[0].Since; since.After(o.fell) {
		t.Errorf("the loss is dated %v late", since.Sub(o.fell))
	}
}

func TestTheSeriesShowAnOutageAfterFastClocksArePutRight(t *testing.T) {
	for name, c := range map[string]struct {
		ahead, lasting     time.Duration
		restart, confirmed bool
	}{
		"days":                          {ahead: 3 * day, lasting: 2 * time.Minute},
		"days, and a restart":           {ahead: 3 * day, lasting: 2 * time.Minute, restart: true},
		"hours, for long":               {ahead: 7 * time.Hour, lasting: day},
		"a restart, and a time service": {ahead: 7 * time.Hour, lasting: day, restart: true, confirmed: true},
	} {
		f := threeRegions(t)
		f.run(time.Hour, 20, 16, 12)
		f.leap(c.ahead)
		f.run(c.lasting, 20, 16, 12)
		f.leap(-c.ahead)
		if f.run(2*time.Minute, 20, 16, 12); c.restart {
			f.restart(f.saved())
		}
		f.Confirm(c.confirmed)
		f.run(2*time.Minute, 20, 16, 12)
		f.run(2*time.Minute, 20, 16, 0)
		f.run(2*time.Minute, 20, 16, 12)
		for _, period := range []tidepool.Period{tidepool.Day, tidepool.Month} {
			if !slices.ContainsFunc(f.trend(period).Points, func(p tidepool.Point) bool { return p.Count.Value == 36 }) {
				t.Errorf("%s: the %s hides the outage", name, period)
			}
		}
	}
}

func TestStaleClocksRewriteNoStepThatATimeServiceBoreOut(t *testing.T) {
	f := threeRegions(t)
	f.Confirm(true)
	f.run(2*day, 20, 16, 12)
	f.Confirm(false)
	f.leap(-day)
	f.run(2*time.Minute, 20, 16, 0)
	f.leap(day)
	if slices.ContainsFunc(f.trend(tidepool.Month).Points, func(p tidepool.Point) bool { return p.Count.Value == 36 }) {
		t.Error("the month has an outage on the day before")
	}
}
