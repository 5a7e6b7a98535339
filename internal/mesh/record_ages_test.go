package mesh

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/stopwatch"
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

func setAt(t *testing.T, at time.Time) *aged { return setBy(t, Process{}, Moment{Time: at}) }

func setBy(t *testing.T, p Process, at Moment) *aged {
	a := &aged{t: t, q: mustQuestions(t, `fields.x = {type = "number", max_age = "1h"}`), now: at, process: p}
	a.now.Uptime = 5 * time.Hour
	a.keptSince(at.Time).disk = Record{}.With("x", Number(1), at.Time).Written(a.now).Stored(a.now, p)
	a.record = Record(a.disk)
	return a
}

func (a *aged) run(minutes int) *aged {
	for range minutes {
		a.now.Time, a.now.Uptime = a.now.Time.Add(time.Minute), a.now.Uptime+time.Minute
		if watch := &a.now.Stopwatch; watch.Name != 0 {
			watch.At, watch.Witnessed = watch.At+time.Minute, watch.Witnessed+time.Minute
		}
		a.record = a.record.Reckoned(a.now).WithTimeOff(a.now, a.q)
		if stored := a.record.Stored(a.now, a.process); stored.Redates(a.disk, time.Second) || stored.ExpiredSince(a.disk, a.q) ||
			stored.Remarks(a.disk, a.q, a.now, time.Second) {
			a.disk, a.record, a.writes = stored, Record(stored), a.writes+1
		}
	}
	return a
}

func (a *aged) leap(to time.Time) *aged {
	a.now.Time, a.now.Confirmed = to, false
	return a.keptSince(to)
}

// reboot is a power cut of all routers, unless keptSince follows.
func (a *aged) reboot(at time.Time) *aged {
	text, err := json.Marshal(a.disk)
	if err := first(err, json.Unmarshal(text, &a.disk)); err != nil {
		a.t.Fatal(err)
	}
	a.now, a.record = Moment{Time: at}, a.disk.Resumed(a.process)
	return a.keptSince(at)
}

// restart begins a new process some minutes later, in the same run of the system.
func (a *aged) restart(minutes int, at time.Time) *aged {
	a.process.Began += a.now.Uptime + time.Duration(minutes)*time.Minute
	return a.reboot(at)
}

// keptSince says when the present run of mesh time began.
func (a *aged) keptSince(at time.Time) *aged {
	a.now.Run.Since = uint64(at.Unix())
	return a
}

// leaptBack has the peers tell of a leap back from the run that began at a time.
func (a *aged) leaptBack(from time.Time, by time.Duration) *aged {
	a.now.Run.Before, a.now.Run.Lead = uint64(from.Unix()), uint64(by.Seconds())
	return a
}

// watched has peers tell of a stopwatch that they have kept for so many minutes.
func (a *aged) watched(name uint64, minutes int) *aged {
	at := time.Duration(minutes) * time.Minute
	a.now.Stopwatch = stopwatch.Reading{Lap: stopwatch.Lap{Name: name, At: at}, Witnessed: at}
	return a
}

func (a *aged) backed(backed bool) *aged {
	a.now.Unbacked = !backed
	return a
}

// confirmed has a time service agree with the present time, until the next leap.
func (a *aged) confirmed() *aged {
	a.now.Confirmed = true
	return a
}

// lapse is what the status says of the value, or empty if it counts.
func (a *aged) lapse() string {
	dated := a.record.Dated(a.now)
	lapses := a.q.Lapses(dated, a.now.Time)
	if _, counts := a.q.Field("x").Current(dated, a.now.Time); counts != (lapses == nil) {
		a.t.Errorf("it counts: %v, with the lapses %v", counts, lapses)
	}
	if lapses == nil {
		return ""
	}
	return lapses[0].Why
}

func past(at time.Time, minutes int) time.Time { return at.Add(time.Duration(minutes) * time.Minute) }

var monthLater, monthEarlier = noon.AddDate(0, 1, 0), noon.AddDate(0, -1, 0)

func TestAValueWhoseAgeIsKnownExpiresOnTime(t *testing.T) {
	byFew := func(at time.Time) *aged { return setBy(t, Process{}, Moment{Time: at, Unbacked: true}) }
	outvotedLater := func(by time.Time) *aged {
		return setAt(t, noon).reboot(past(noon, 20)).keptSince(noon).run(1).leap(by).run(3).reboot(past(noon, 55))
	}
	setBackAfterAReboot := func() *aged {
		a := setBy(t, Process{Boot: "a"}, Moment{Time: noon})
		a.process = Process{Boot: "b"}
		return a.reboot(past(noon, 50)).keptSince(noon).run(3).leap(past(noon, 33)).run(1)
	}
	// Each is 55 minutes old.
	for name, a := range map[string]*aged{
		"a right clock":                                  setAt(t, noon).run(55),
		"a reboot":                                       setAt(t, noon).reboot(past(noon, 55)).keptSince(noon),
		"a power cut of all":                             setAt(t, noon).run(5).reboot(past(noon, 50)).run(5),
		"a power cut of a mesh of one":                   byFew(noon).reboot(past(noon, 55)).backed(false),
		"dated by a pair whose time lasts":               byFew(noon).reboot(past(noon, 55)).keptSince(noon),
		"a lone restart after a sound date":              setAt(t, noon).backed(false).run(5).reboot(past(noon, 55)),
		"set before the time is known":                   setAt(t, in1970).run(30).leap(noon).run(25),
		"and rebooted afterwards":                        setAt(t, in1970).run(30).leap(noon).run(1).reboot(past(noon, 25)),
		"set on a time that was put back":                setAt(t, monthLater).run(30).leap(noon).run(1).reboot(past(noon, 25)),
		"set on a stale time that was put right":         setAt(t, monthEarlier).leap(noon).run(1).reboot(past(noon, 55)).keptSince(noon),
		"put right by a time service, then all were off": setAt(t, monthEarlier).leap(noon).run(1).confirmed().run(1).reboot(past(noon, 55)),
		"outvoted in a later boot, then all were off":    outvotedLater(monthEarlier),
		"the same by clocks that were ahead":             outvotedLater(monthLater),
		"confirmed, outvoted, then all were off":         setAt(t, noon).confirmed().run(1).leap(monthEarlier).run(1).reboot(past(noon, 54)).confirmed().run(1),
		"first dated by a stale founder":                 byFew(monthEarlier).leap(noon).run(1).backed(true).run(1).reboot(past(noon, 55)),
		"the time comes back after a boot":               setAt(t, noon).reboot(in1970).run(20).leap(past(noon, 55)),
		"a stale boot is put right":                      setAt(t, noon).reboot(monthEarlier).run(20).leap(past(noon, 55)),
		"a fast boot is put right":                       setAt(t, noon).reboot(monthLater).run(20).leap(past(noon, 55)),
		"off during a small leap back":                   setAt(t, noon).reboot(past(noon, 25)).leaptBack(noon, 30*time.Minute),
		"a leap back from another run":                   setAt(t, noon).reboot(past(noon, 55)).leaptBack(monthLater, 720*time.Hour),
		"a reboot, then two leaps back":                  setBackAfterAReboot().leap(past(noon, 15)).run(1),
		"a reboot, a leap back and a restart of all":     setBackAfterAReboot().restart(1, past(noon, 36)),
		"a crash without a reboot or a date":             setBy(t, Process{Boot: "a"}, Moment{Time: in1970}).run(10).restart(45, noon),
	} {
		if fresh, stale := a.lapse(), a.run(10).lapse(); fresh != "" || !strings.Contains(stale, "more than its max_age") {
			t.Errorf("%s: its lapse is %q at 55 minutes, and %q at 65", name, fresh, stale)
		}
	}
}

// Each history reads on every clock like one with a quick reboot, and like one with a month without power.
func TestAValueWhoseAgeIsUnknownIsMissingAndTheStatusSaysWhy(t *testing.T) {
	const undated, leap = "before its mesh had given the value a date", "mesh time has leapt"
	for name, c := range map[string]struct {
		*aged
		why string
	}{
		"set without a clock":             {setAt(t, in1970).reboot(noon), undated},
		"set on a bench":                  {setBy(t, Process{Alone: true}, Moment{Time: noon}).reboot(past(noon, 5)), undated},
		"a boot without the date":         {setAt(t, noon).reboot(in1970), "does not have the date yet; it is judged again"},
		"a boot on an earlier date":       {setAt(t, noon).reboot(past(noon, -5)), "gone back since the value was set; it is judged again"},
		"dated only by a pair's clocks":   {setBy(t, Process{}, Moment{Time: noon, Unbacked: true}).reboot(past(noon, 5)), "one or two clocks"},
		"a leap ahead, then all were off": {setAt(t, noon).leap(monthLater).run(1).reboot(past(monthLater, 5)), leap},
		"the same from a confirmed time":  {setAt(t, noon).confirmed().run(1).leap(monthLater).run(1).reboot(past(monthLater, 5)), leap},
		"set while the time was ahead":    {setAt(t, monthLater).reboot(past(monthLater, 5)).keptSince(noon).leaptBack(monthLater, monthLater.Sub(noon)), leap},
	} {
		c.process.Alone = false
		for range 2 {
			if got := c.lapse(); !strings.Contains(got, c.why) || !c.record.Has("x") {
				t.Errorf("%s: its lapse is %q, and the record %v", name, got, c.record)
			}
			c.run(20)
		}
	}
}

// The router's line is down for the whole boot in which it measures again.
func TestAValueThatNoMeshHasDatedIsNoOlderThanTheOneBeforeIt(t *testing.T) {
	a := setAt(t, noon).reboot(in1970).run(20)
	a.disk = a.record.With("x", Number(2), a.now.Time).Written(a.now).After(a.record, a.now).Stored(a.now, a.process)
	a.reboot(past(noon, 75))
	if fresh, stale := a.lapse(), a.run(10).lapse(); fresh != "" || !strings.Contains(stale, "may have been set as early as") {
		t.Errorf("its lapse is %q when it is at most 55 minutes old, and %q at 65", fresh, stale)
	}
}

// afterARunAlike is a value on a router that boots 20 minutes into a run like that of the write. Then the clocks are set.
func afterARunAlike(t *testing.T, setTo time.Time) *aged {
	return setAt(t, monthEarlier).reboot(past(monthEarlier, 20)).keptSince(monthEarlier).run(1).leap(setTo).run(1)
}

// All routers have been off for a month, and their clocks begin where they began before.
func TestARunThatOnlyLooksLikeTheLastKeepsNoValueFresh(t *testing.T) {
	if afterARunAlike(t, noon).lapse() == "" {
		t.Error("it counts once the clocks are set")
	}
}

func TestTheStopwatchAgesAValueWhateverTheClocksDo(t *testing.T) {
	marked := func(at time.Time) *aged { return setAt(t, at).watched(1, 100).run(1) }
	rebooted := func(at time.Time) *aged { return marked(at).reboot(past(at, 20)).keptSince(at).watched(1, 120).run(1) }
	// Each is 55 minutes old.
	for name, a := range map[string]*aged{
		"stale clocks are set after the reboot":            rebooted(monthEarlier).leap(noon).run(34),
		"they are set while it is off":                     marked(monthEarlier).reboot(noon).watched(1, 155),
		"the mesh never has the date":                      marked(in1970).reboot(in1970).watched(1, 155),
		"two leaps back while it is off":                   marked(noon).reboot(past(noon, 15)).leaptBack(past(noon, 10), 20*time.Minute).watched(1, 155),
		"another stopwatch prevails, and it reboots again": rebooted(monthEarlier).watched(2, 9).run(1).reboot(noon).watched(2, 43),
		"outvoted in the later boot, then all are off":     rebooted(noon).leap(monthEarlier).run(1).reboot(past(noon, 55)),
		"the same by clocks that are ahead":                rebooted(noon).leap(monthLater).run(1).reboot(past(noon, 55)),
		"one time service is wrong, then all are off":      rebooted(noon).leap(monthLater).backed(false).confirmed().run(1).reboot(past(noon, 55)),
		"a time service is behind, then right":             rebooted(noon).leap(monthEarlier).confirmed().run(1).leap(past(noon, 22)).run(33),
		"one is ahead, then right, then all are off":       rebooted(noon).leap(monthLater).confirmed().run(1).leap(past(noon, 22)).confirmed().run(1).reboot(past(noon, 55)),
		"one is behind until all are off":                  rebooted(noon).leap(monthEarlier).confirmed().run(3).reboot(past(noon, 55)),
		"a power cut of all brings a new stopwatch":        rebooted(noon).reboot(past(noon, 55)).watched(2, 125),
		"all uptimes stood still after a confirmed date":   marked(noon).confirmed().run(1).watched(2, 100).run(1).reboot(past(noon, 55)).watched(2, 110),
	} {
		if fresh, stale := a.lapse(), a.run(10).lapse(); fresh != "" || !strings.Contains(stale, "more than its max_age") {
			t.Errorf("%s: its lapse is %q at 55 minutes, and %q at 65", name, fresh, stale)
		}
	}
}

func TestNoSetBackMakesAValueYoungerAfterAPowerCutOfAll(t *testing.T) {
	back := func() *aged {
		a := setBy(t, Process{Boot: "a"}, Moment{Time: noon})
		a.process = Process{Boot: "b"}
		return a.reboot(past(noon, 40)).run(5)
	}
	// Each is 55 minutes old.
	for name, a := range map[string]*aged{
		"one":                                    back().leap(past(noon, 15)).run(10),
		"one, and a restart":                     back().leap(past(noon, 15)).run(5).restart(5, past(noon, 25)),
		"a time service had set stale clocks":    setAt(t, noon).reboot(past(noon, 5)).run(1).leap(past(noon, 40)).confirmed().run(5).leap(past(noon, 15)).run(10),
		"a leap ahead and back is forgotten":     back().leap(past(noon, 55)).run(1).leap(past(noon, 46)).run(9),
		"so is a time service that is put right": back().leap(past(noon, 1500)).confirmed().run(1).leap(past(noon, 46)).confirmed().run(9),
		"so is a lone clock that is ahead":       setAt(t, noon).reboot(past(noon, 55)).backed(false).run(1).leap(past(noon, 41)).backed(true).run(14),
		"and a time that the stopwatch belies":   setAt(t, noon).watched(1, 100).run(1).reboot(past(noon, 55)).run(1).watched(1, 141).run(14),
	} {
		if fresh, stale := a.lapse(), a.run(10).lapse(); fresh != "" || !strings.Contains(stale, "more than its max_age") {
			t.Errorf("%s: its lapse is %q at 55 minutes, and %q at 65", name, fresh, stale)
		}
	}
	expired := back().run(20).leap(past(noon, 30)).run(1)
	expired.process = Process{Boot: "c"}
	for name, a := range map[string]*aged{
		"it has expired since the boot, and reboots": expired.reboot(past(noon, 32)),
		"a time service has shown it expired":        setAt(t, noon).reboot(past(noon, 70)).confirmed().run(1).leap(past(noon, 30)).run(1),
	} {
		if a.lapse() == "" || a.run(600).writes > 3 {
			t.Errorf("%s: its lapse is %q, after %d writes", name, a.lapse(), a.writes)
		}
	}
}

// Its peers keep no stopwatch, and remember only the last leap.
func TestLeapsBackThatARouterSawBetweenTwoRebootsMakeNoValueYounger(t *testing.T) {
	twice := func() *aged {
		return setAt(t, noon).reboot(past(noon, 20)).keptSince(noon).run(5).leap(past(noon, 20)).run(10).leap(past(noon, 25)).run(5)
	}
	// Each is 55 minutes old.
	for name, a := range map[string]*aged{
		"two":                         twice().reboot(past(noon, 45)).keptSince(past(noon, 25)).leaptBack(past(noon, 20), 5*time.Minute),
		"and a third while it is off": twice().reboot(past(noon, 35)).leaptBack(past(noon, 25), 10*time.Minute),
	} {
		if fresh, stale := a.lapse(), a.run(10).lapse(); fresh != "" || !strings.Contains(stale, "more than its max_age") {
			t.Errorf("%s: its lapse is %q at 55 minutes, and %q at 65", name, fresh, stale)
		}
	}
}

func TestAValueWhoseTimeOffHasExpiredItAwaitsNoDate(t *testing.T) {
	a := setAt(t, noon).reboot(past(noon, 40)).keptSince(noon).run(1).reboot(in1970)
	awaits := func(a *aged) bool { return a.q.AwaitDate(a.record, a.now) }
	if fresh, expired := awaits(a), awaits(a.run(25)); !fresh || expired {
		t.Errorf("it waits at 41 minutes: %v, and at 66: %v", fresh, expired)
	}
}

func TestAStopwatchCostsOneWriteAndEachRebootAnother(t *testing.T) {
	a := setAt(t, noon).watched(1, 100).run(10)
	if a.reboot(past(noon, 20)).keptSince(noon).watched(1, 120).run(30); a.writes != 2 {
		t.Errorf("%d writes while it was fresh", a.writes)
	}
	if a.run(20).watched(2, 5).run(600); a.writes != 3 {
		t.Errorf("%d writes in all", a.writes)
	}
}

func TestADatedValueCostsOneWriteWhenItExpires(t *testing.T) {
	a := setAt(t, noon)
	before := a.run(59).writes
	if after := a.run(600).writes; before != 0 || after != 1 {
		t.Errorf("%d writes while it was fresh, and %d in all", before, after)
	}
	if a.reboot(past(noon, 5)).lapse() == "" {
		t.Error("a stale boot brought it back")
	}
}

func TestTheTimeOffCostsOneWriteInEachBootUntilTheValueExpires(t *testing.T) {
	a := setAt(t, noon)
	if a.reboot(past(noon, 20)).keptSince(noon).run(30); a.writes != 1 {
		t.Errorf("%d writes while it was fresh", a.writes)
	}
	if a.run(20).reboot(past(noon, 90)).keptSince(noon).run(600); a.writes != 2 {
		t.Errorf("%d writes in all", a.writes)
	}
}

func TestWhatEachReleaseSavedOfAnAgeCarriesOver(t *testing.T) {
	dated, former := `, "set_at": "`+noon.Format(time.RFC3339)+`"`, `"former_dates": [1700000000000, 1]`
	for saved, counts := range map[string]bool{
		dated: true,
		dated + `, "saved": {"age": 9, "proved": 9, "boot": "a", "date_open": true, "run": 1799366356}`: true,
		dated + `, "saved": {"age": 9, "proved": 9, ` + former + `}`:                                    false,
		dated + `, "saved": {"age": 9, "proved": 9, "slept": true}`:                                     false,
		`, "saved": {"age": 9, "proved": 9, "own_date": 1799366356000}`:                                 false,
		`, "set_at": "1970-01-02T00:00:00Z"`:                                                            false,
		"":                                                                                              false,
	} {
		a := setAt(t, noon)
		if err := json.Unmarshal([]byte(`{"x": {"value": 1`+saved+`}}`), &a.disk); err != nil {
			t.Fatal(err)
		}
		if lapse := a.reboot(past(noon, 5)).run(5).lapse(); counts != (lapse == "") {
			t.Errorf("with %q its lapse is %q", saved, lapse)
		}
	}
}
