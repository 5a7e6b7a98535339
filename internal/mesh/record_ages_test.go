package mesh

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

var in1970 = time.Unix(86400, 0)

// aged is one value with a max_age of an hour, on a router whose clock a test moves.
type aged struct {
	t       *testing.T
	q       *Questions
	now     Moment
	record  Record
	disk    StoredRecord
	writes  int
	process Process
}

func setAt(t *testing.T, at time.Time) *aged {
	a := &aged{t: t, q: mustQuestions(t, `fields.x = {type = "number", max_age = "1h"}`), now: Moment{Time: at, Uptime: 5 * time.Hour}}
	a.record = Record{}.With("x", Number(1), at).Written(a.now)
	a.disk = a.record.Stored(a.now, a.process)
	return a
}

// confirmedAt goes on from what was saved, as the daemon does.
func confirmedAt(t *testing.T, at time.Time) *aged {
	a := setAt(t, at)
	a.record = Record(a.disk)
	return a
}

func (a *aged) run(minutes int) *aged {
	for range minutes {
		a.now.Time, a.now.Uptime = a.now.Time.Add(time.Minute), a.now.Uptime+time.Minute
		if stored := a.record.Stored(a.now, a.process); stored.Redates(a.disk, time.Second) || stored.AgedSince(a.disk, a.q, a.now, false) {
			a.disk, a.record, a.writes = stored, Record(stored), a.writes+1
		}
	}
	return a
}

func (a *aged) leap(to time.Time) *aged {
	a.now.Time = to
	return a
}

func (a *aged) reboot(at time.Time) *aged {
	text, err := json.Marshal(a.disk)
	if err := first(err, json.Unmarshal(text, &a.disk)); err != nil {
		a.t.Fatal(err)
	}
	a.now, a.record = Moment{Time: at, WentBack: a.now.WentBack && !at.After(a.now.Time)}, a.disk.Resumed(a.process)
	return a
}

// savedBy has another kind of process write the disk.
func (a *aged) savedBy(p Process) *aged {
	a.process, a.disk = p, a.record.Stored(a.now, p)
	return a
}

func (a *aged) stop() *aged {
	if stored := a.record.Stored(a.now, a.process); stored.AgedSince(a.disk, a.q, a.now, true) {
		a.disk = stored
	}
	return a
}

// restart begins a new process some minutes later, in the same run of the system.
func (a *aged) restart(minutes int, at time.Time) *aged {
	a.process.Began += a.now.Uptime + time.Duration(minutes)*time.Minute
	return a.reboot(at)
}

// wentBack has the write take place on a side that has known a later date.
func (a *aged) wentBack() *aged {
	a.now.WentBack = true
	return a.savedBy(a.process)
}

// keptSince says when the present run of mesh time began.
func (a *aged) keptSince(at time.Time) *aged {
	a.now.Run.Since = uint64(at.Unix())
	return a
}

func (a *aged) standing() Standing {
	_, standing := a.q.Field("x").Standing(a.record.Dated(a.now), a.now.Time)
	return standing
}

func (a *aged) counts() bool { return a.q.Current(a.record.Dated(a.now), a.now.Time).Has("x") }

func TestAValueAgesFromItsWriteWhateverTheClockDoes(t *testing.T) {
	// Each is 55 minutes old.
	for name, a := range map[string]*aged{
		"a right clock":                      setAt(t, noon).run(55),
		"set before the time is known":       setAt(t, in1970).run(30).leap(noon).run(25),
		"and restarted afterwards":           setAt(t, in1970).run(30).leap(noon).run(1).reboot(noon.Add(25 * time.Minute)),
		"set by a clock a year ahead":        setAt(t, noon.AddDate(1, 0, 0)).run(30).leap(noon).run(1).reboot(noon.Add(25 * time.Minute)),
		"a reboot while the time is ahead":   confirmedAt(t, noon).run(30).leap(noon.AddDate(0, 1, 0)).run(1).reboot(noon.Add(55 * time.Minute)),
		"dated, then an unset boot":          setAt(t, noon).reboot(in1970).run(55),
		"a polite stop, then an unset boot":  setAt(t, noon).run(50).stop().reboot(in1970).run(5),
		"and the time comes back":            setAt(t, noon).reboot(in1970).run(20).leap(noon.Add(55 * time.Minute)),
		"restarts that never get the time":   setAt(t, in1970).run(32).reboot(in1970).run(16).reboot(in1970).run(7),
		"alone with a stale clock, twice":    setAt(t, noon).savedBy(Process{Alone: true}).run(30).stop().reboot(noon.Add(30 * time.Minute)).leap(noon.AddDate(0, 1, 0)).run(25),
		"a reboot while the time is behind":  confirmedAt(t, noon).run(30).leap(noon.AddDate(0, -1, 0)).run(1).reboot(noon.Add(55 * time.Minute)),
		"right between two wrong times":      confirmedAt(t, noon.AddDate(-1, 0, 0)).leap(noon).run(30).leap(noon.AddDate(0, -1, 0)).run(1).reboot(noon.Add(55 * time.Minute)),
		"a crash without a reboot or a date": setAt(t, in1970).savedBy(Process{Boot: "a"}).run(10).restart(45, noon),
	} {
		if fresh, stale := a.counts(), a.run(10).standing() != Missing; !fresh || stale {
			t.Errorf("%s: it counts at 55 minutes: %v, and at 65: %v", name, fresh, stale)
		}
		if a.reboot(in1970).standing() != Missing {
			t.Errorf("%s: an unset boot brought it back", name)
		}
	}
}

func TestAnUnsureValueStillExpiresOnTime(t *testing.T) {
	// Each is at least 55 minutes old.
	for name, a := range map[string]*aged{
		"dated, then an unset boot":         setAt(t, noon).reboot(in1970).run(55),
		"a polite stop, then an unset boot": setAt(t, noon).run(50).stop().reboot(in1970).run(5),
	} {
		a.now.WentBack = true
		if before, after := a.standing(), a.run(10).standing(); before != Unsure || after != Missing || a.reboot(in1970).standing() != Missing {
			t.Errorf("%s: its standing is %d at 55 minutes, %d at 65, and %d after an unset boot", name, before, after, a.standing())
		}
	}
}

func TestADatedValueCostsOneWriteWhenItExpires(t *testing.T) {
	a := setAt(t, noon)
	before := a.run(59).writes
	if after := a.run(600).writes; before != 0 || after != 1 {
		t.Errorf("%d writes while it was fresh, and %d in all", before, after)
	}
}

// Each history reads on every clock like one with a quick reboot, and like one with a month without power.
func TestAValueIsUnsureIfNothingHasMeasuredItsTimeOff(t *testing.T) {
	later, earlier := noon.AddDate(0, 1, 0), noon.AddDate(0, -1, 0)
	for name, a := range map[string]*aged{
		"a boot without the date":              setAt(t, noon).run(5).reboot(in1970),
		"a boot with a date that is behind":    setAt(t, noon).run(5).reboot(earlier),
		"set while the mesh had lost the date": setAt(t, in1970).wentBack().reboot(noon),
		"the time leapt ahead":                 confirmedAt(t, noon).leap(later).run(1).reboot(later.Add(5 * time.Minute)),
	} {
		if a.now.WentBack = true; a.run(20).stop().reboot(a.now.Time).standing() != Unsure {
			t.Errorf("%s: its standing is %d", name, a.standing())
		}
		if a.run(45).standing() != Missing || a.reboot(in1970).standing() != Missing {
			t.Errorf("%s: the doubt outlasts a max_age of running", name)
		}
	}
}

// Each history reads the same after a quick reboot and after a month without power, and a doubt would give the router a veto.
func TestAValueThatNoMeshHasDatedAgesWhileItsRouterIsOff(t *testing.T) {
	for bug, a := range map[int]*aged{
		188: setAt(t, in1970).stop().reboot(noon),
		263: setAt(t, noon).savedBy(Process{Alone: true}).reboot(noon.AddDate(0, 1, 0)),
	} {
		var failure error
		if a.counts() {
			failure = errors.New("it counts, however long the router was off")
		} else {
			t.Error("after a quick reboot, a fresh value is missing or has its field refused")
		}
		testenv.KnownBug(t, bug, failure)
	}
}

// The same readings come of a clock that was 40 minutes stale, and a quick reboot.
func TestALoneRoutersDateBoundsAShortTimeOff(t *testing.T) {
	a := setAt(t, in1970).savedBy(Process{Alone: true}).leap(noon).run(1)
	a.process.Alone = false
	a.reboot(noon.Add(41 * time.Minute))
	for _, step := range []struct {
		minutes int
		want    Standing
	}{{15, Counts}, {10, Unsure}, {40, Missing}} {
		a.run(step.minutes).stop()
		if got := a.reboot(a.now.Time).standing(); got != step.want {
			t.Errorf("%v after the write its standing is %d, want %d", a.now.Time.Sub(noon), got, step.want)
		}
	}
}

func TestMeetingAMeshThatHasLostTheDateIsSaved(t *testing.T) {
	a := setAt(t, in1970)
	a.now.WentBack = true
	if got := a.run(1).reboot(noon).standing(); got != Unsure {
		t.Errorf("its standing is %d", got)
	}
}

func TestAValueAgesWhileAllAreOffForAsLongAsTheTimeWasAhead(t *testing.T) {
	later := noon.AddDate(0, 1, 0)
	boot := later.Add(5 * time.Minute)
	for name, c := range map[string]struct {
		since time.Time
		want  Standing
	}{
		"a stale time was set, and the others ran on": {later, Counts},
		"all were off for a month":                    {boot, Unsure},
		"the others came back on the right time":      {noon.Add(time.Hour), Unsure},
	} {
		if got := confirmedAt(t, noon).leap(later).keptSince(later).run(1).reboot(boot).keptSince(c.since).standing(); got != c.want {
			t.Errorf("%s: its standing is %d, want %d", name, got, c.want)
		}
	}
}

// A side's calendar stays ahead for good once a fast clock has been set right.
func TestAFoundersFastClockLeavesNoValueUnsure(t *testing.T) {
	ahead, stale := noon.Add(2*time.Hour), noon.AddDate(0, -1, 0)
	dated := func(unbacked, stillUnbacked bool) *aged {
		a := confirmedAt(t, ahead).keptSince(ahead)
		a.now.Unbacked = unbacked
		a.run(1).reboot(noon).keptSince(noon).now.Unbacked = stillUnbacked
		return a
	}
	pair := confirmedAt(t, stale)
	pair.now.Unbacked = true
	for name, c := range map[string]struct {
		*aged
		want Standing
	}{
		"the founder's, among other clocks": {dated(true, false), Counts},
		"the founder's, while it is alone":  {dated(true, true), Unsure},
		"one that three clocks have dated":  {dated(false, false), Unsure},
		"one of a pair that was a mesh":     {pair.run(1).leap(noon).keptSince(noon).run(1).reboot(noon.Add(5 * time.Minute)).keptSince(noon.Add(-time.Hour)), Counts},
		"one of a stale first boot":         {confirmedAt(t, stale).leap(noon).keptSince(noon).run(1).reboot(noon.Add(5 * time.Minute)).keptSince(noon), Counts},
	} {
		if c.now.WentBack = true; c.standing() != c.want {
			t.Errorf("%s: its standing is %d, want %d", name, c.standing(), c.want)
		}
	}
}

func TestAFoundersStaleFirstDateIsNoDoubtAfterAPowerCut(t *testing.T) {
	a, boot := confirmedAt(t, noon.AddDate(0, -1, 0)), noon.Add(5*time.Minute)
	a.now.Unbacked = true
	a.run(1).leap(noon).keptSince(noon).run(1).now.Unbacked = false
	if got := a.run(1).reboot(boot).keptSince(boot).standing(); got != Counts {
		t.Errorf("its standing is %d", got)
	}
}

func TestADateThatWasPutBackHidesNoTimeOff(t *testing.T) {
	ahead := noon.AddDate(0, 1, 0)
	a := confirmedAt(t, ahead).leap(noon).keptSince(noon).run(1)
	if got := a.reboot(ahead.Add(5 * time.Minute)).keptSince(noon).standing(); got != Missing {
		t.Errorf("its standing is %d after a month without power", got)
	}
}

func TestALeapThatCameAfterAValuesLastDateDoesNotDropIt(t *testing.T) {
	set := noon.AddDate(0, 1, 0)
	for left, want := range map[time.Time]Standing{noon: Unsure, noon.Add(5 * time.Minute): Missing} {
		a := confirmedAt(t, noon).keptSince(noon).run(1).reboot(set).keptSince(set)
		if a.now.Run.Before, a.now.Run.Lead = uint64(left.Unix()), uint64(set.Unix()-left.Unix()); a.standing() != want {
			t.Errorf("after a leap from the run of %v its standing is %d, want %d", left, a.standing(), want)
		}
	}
}

func TestALeapDoubtsAnAgeOnlyByItsSize(t *testing.T) {
	boot := noon.Add(70 * time.Minute)
	for lead, want := range map[uint64]Standing{3: Missing, 900: Unsure} {
		a := confirmedAt(t, noon).keptSince(noon).run(1).reboot(boot).keptSince(boot)
		if a.now.Run.Before, a.now.Run.Lead = uint64(noon.Unix()), lead; a.standing() != want {
			t.Errorf("after a leap of %d s its standing is %d, want %d", lead, a.standing(), want)
		}
	}
}

func TestADateOnATimeThatWentBackExpiresNoValue(t *testing.T) {
	for later, want := range map[time.Duration]Standing{time.Minute: Counts, 24 * time.Hour: Unsure} {
		if got := setAt(t, noon).wentBack().reboot(noon.Add(later)).run(5).standing(); got != want {
			t.Errorf("%v later by the dates, its standing is %d, want %d", later, got, want)
		}
	}
}

// Doubting both would refuse the figures after every long power cut of all.
func TestAValueThatOnlyAWrongTimeHasDatedIsNotDropped(t *testing.T) {
	boot := noon.AddDate(0, 1, 0)
	readings := func() *aged { return confirmedAt(t, noon).keptSince(noon).run(1).reboot(boot).keptSince(boot) }
	offForAMonth, clocksSetWhileOff := readings(), readings()
	if offForAMonth.standing() != Missing {
		t.Error("two right dates did not expire a value")
	}
	var failure error
	if clocksSetWhileOff.standing() == Missing {
		failure = errors.New("a fresh value is missing")
	}
	testenv.KnownBug(t, 420, failure)
}

func TestAnUpgradeRevivesNoValue(t *testing.T) {
	for _, c := range []struct{ dated, boot time.Time }{{in1970, noon}, {noon, in1970}} {
		a := setAt(t, noon)
		a.disk = StoredRecord(Record{}.With("x", Number(1), c.dated))
		if a.reboot(c.boot).counts() || a.run(1).stop().reboot(c.boot).counts() {
			t.Errorf("a value that an earlier program dated %v counts at %v", c.dated, c.boot)
		}
	}
}

func TestOneRunOfMeshTimeExpiresAValueThatAPairDated(t *testing.T) {
	a := setAt(t, noon).keptSince(noon)
	a.now.Unbacked = true
	a = a.wentBack().reboot(noon.Add(2 * time.Hour)).keptSince(noon)
	if a.now.WentBack = true; a.standing() != Missing {
		t.Errorf("its standing is %d", a.standing())
	}
}

// A quick reboot with a clock that is two hours ahead reads like two hours without power.
func TestOneClockAloneDropsNoValue(t *testing.T) {
	later := noon.Add(2 * time.Hour)
	booted := func(ran int, at time.Time) *aged {
		a := confirmedAt(t, noon).keptSince(noon).run(ran).reboot(at).keptSince(at)
		a.now.OneClock = true
		return a.run(2)
	}
	met := func(at time.Time) *aged {
		a := booted(1, later).leap(at).keptSince(at)
		a.now.OneClock = false
		return a
	}
	for name, c := range map[string]struct {
		*aged
		want Standing
	}{
		"too old by that clock only":      {booted(1, later), Unsure},
		"fresh by that clock too":         {booted(1, noon.Add(30*time.Minute)), Counts},
		"expired before the reboot":       {booted(61, later), Missing},
		"has run for its max_age since":   {booted(1, later).run(60), Missing},
		"others have kept the time":       {booted(1, later).keptSince(noon), Missing},
		"a second clock agrees":           {met(later.Add(2 * time.Minute)), Missing},
		"the mesh shows that it is ahead": {met(noon.Add(5 * time.Minute)), Counts},
		"the next boot has no time":       {booted(1, later).stop().reboot(in1970), Counts},
	} {
		if got := c.standing(); got != c.want {
			t.Errorf("%s: its standing is %d, want %d", name, got, c.want)
		}
	}
}
