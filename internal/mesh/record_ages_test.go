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
	a := &aged{t: t, q: mustQuestions(t, `fields.x = {type = "number", max_age = "1h"}`), now: Moment{at, 5 * time.Hour}}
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
		a.now = Moment{a.now.Time.Add(time.Minute), a.now.Uptime + time.Minute}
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
	a.now, a.record = Moment{Time: at}, a.disk.Resumed(a.process)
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

func (a *aged) counts() bool { return a.q.Current(a.record.Dated(a.now), a.now.Time).Has("x") }

func TestAValueAgesFromItsWriteWhateverTheClockDoes(t *testing.T) {
	// Each is 55 minutes old.
	for name, a := range map[string]*aged{
		"a right clock":                      setAt(t, noon).run(55),
		"set before the time is known":       setAt(t, in1970).run(30).leap(noon).run(25),
		"and restarted afterwards":           setAt(t, in1970).run(30).leap(noon).run(1).reboot(noon.Add(25 * time.Minute)),
		"set by a clock a year ahead":        setAt(t, noon.AddDate(1, 0, 0)).run(30).leap(noon).run(1).reboot(noon.Add(25 * time.Minute)),
		"a reboot while the time is behind":  confirmedAt(t, noon).run(30).leap(noon.AddDate(0, -1, 0)).run(1).reboot(noon.Add(55 * time.Minute)),
		"a reboot while the time is ahead":   confirmedAt(t, noon).run(30).leap(noon.AddDate(0, 1, 0)).run(1).reboot(noon.Add(55 * time.Minute)),
		"right between two wrong times":      confirmedAt(t, noon.AddDate(-1, 0, 0)).leap(noon).run(30).leap(noon.AddDate(0, -1, 0)).run(1).reboot(noon.Add(55 * time.Minute)),
		"dated, then an unset boot":          setAt(t, noon).reboot(in1970).run(55),
		"and the time comes back":            setAt(t, noon).reboot(in1970).run(20).leap(noon.Add(55 * time.Minute)),
		"restarts that never get the time":   setAt(t, in1970).run(32).reboot(in1970).run(16).reboot(in1970).run(7),
		"a polite stop, then an unset boot":  setAt(t, noon).run(50).stop().reboot(in1970).run(5),
		"a crash without a reboot or a date": setAt(t, in1970).savedBy(Process{Boot: "a"}).run(10).restart(45, noon),
		"alone with a stale clock, twice":    setAt(t, noon).savedBy(Process{Alone: true}).run(30).stop().reboot(noon.Add(30 * time.Minute)).leap(noon.AddDate(0, 1, 0)).run(25),
	} {
		if fresh, stale := a.counts(), a.run(10).counts(); !fresh || stale {
			t.Errorf("%s: it counts at 55 minutes: %v, and at 65: %v", name, fresh, stale)
		}
		if a.reboot(in1970).counts() {
			t.Errorf("%s: an unset boot brought it back", name)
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

func TestAValueExpiresOnTimeAfterABootWithoutTheDate(t *testing.T) {
	var failure error
	if setAt(t, noon).run(50).reboot(in1970).run(20).counts() {
		failure = errors.New("a value with a max_age of an hour counts after 70 minutes")
	}
	testenv.KnownBug(t, 210, failure)
}

func TestAValueWithoutADateAgesWhileItsRouterIsOff(t *testing.T) {
	var failure error
	if setAt(t, in1970).stop().reboot(noon).counts() {
		failure = errors.New("it counts, however long the router was off")
	}
	testenv.KnownBug(t, 188, failure)
}

// The two routers read the same on every clock, so no rule is right for both.
func TestAValueSetOffTheMeshAgesWhileItsRouterIsOff(t *testing.T) {
	readings := func() *aged { return setAt(t, noon).savedBy(Process{Alone: true}).reboot(noon.AddDate(0, 1, 0)) }
	staleClock, offForAMonth := readings(), readings()
	if !staleClock.counts() {
		t.Error("the setting of a stale clock was taken for age")
	}
	var failure error
	if offForAMonth.counts() {
		failure = errors.New("it counts, however long the router was off")
	}
	testenv.KnownBug(t, 263, failure)
}

// These two read the same as well.
func TestAValueAgesWhileItsRouterIsOffForAsLongAsTheTimeWasAhead(t *testing.T) {
	later := noon.AddDate(0, 1, 0)
	readings := func() *aged { return confirmedAt(t, noon).leap(later).run(1).reboot(later.Add(5 * time.Minute)) }
	staleTimeSet, offForAMonth := readings(), readings()
	if !staleTimeSet.counts() {
		t.Error("the setting of a stale mesh time was taken for age")
	}
	var failure error
	if offForAMonth.counts() {
		failure = errors.New("it counts after a month without power")
	}
	testenv.KnownBug(t, 300, failure)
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
