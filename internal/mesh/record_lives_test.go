package mesh

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/stopwatch"
)

const lifeMaxAge, lifeTick = 64 * time.Hour, 30 * time.Minute

// timeline is a clock, by what it shows when a life begins. The right one shows noon.
type timeline struct{ origin time.Time }

func (c timeline) dated() bool { return c.origin.Year() > 2000 }
func (c timeline) wrong() bool { return c.dated() && !c.origin.Equal(noon) }

// life is a router with one value, to which random things happen. It keeps its record as the daemon does.
type life struct {
	*rand.Rand
	t                    *testing.T
	q                    *Questions
	now, booted, started time.Duration // true times
	own, mesh            timeline
	process              Process
	record               Record
	disk                 StoredRecord
	value                valueTruth
	story                []string
	// usual is a time to which the mesh keeps coming back, if it has one.
	usual timeline
	// watch names its stopwatch, if it keeps one.
	watch uint64
	// runs is set if it names its runs of mesh time. The present one, on the time last, began at leaptAt.
	runs    bool
	last    timeline
	leaptAt time.Duration
}

// valueTruth is what an onlooker knows of the value.
type valueTruth struct {
	written  time.Duration
	rebooted bool
	// datedOn are the times that its mesh kept during the boot of the write.
	datedOn []timeline
	// earlier are those of the last value before it that had any.
	earlier []timeline
	// timedBy is the last stopwatch that it has met at a known age, and timed is set if it has in this boot.
	timedBy uint64
	timed   bool
	// lead is the most that a later boot's mesh time was ahead while it showed the value as fresh. That looks like a right time which is then set back.
	lead time.Duration
}

func (l *life) note(what string, args ...any) {
	l.story = append(l.story, fmt.Sprint("\n", l.now, " ")+fmt.Sprintf(what, args...))
}

func (l *life) span() time.Duration { return time.Duration(l.IntN(1<<l.IntN(9))) * lifeTick }

func (l *life) clock() timeline {
	switch l.IntN(5) {
	case 0:
		return timeline{noon.Add(time.Duration(l.IntN(21)-10) * l.span())}
	case 1, 2:
		return timeline{in1970.Add(time.Second - l.now)}
	}
	return timeline{noon}
}

func (l *life) moment() Moment {
	if l.mesh != l.last {
		l.last, l.leaptAt = l.mesh, l.now
	}
	if l.process.Alone {
		return Moment{Time: l.own.origin.Add(l.now), Uptime: l.now - l.started, Unbacked: true}
	}
	now := Moment{Time: l.mesh.origin.Add(l.now), Uptime: l.now - l.started}
	if l.runs {
		now.Run.Since = uint64(l.mesh.origin.Add(l.leaptAt).Unix())
	}
	if at := l.now + time.Hour; l.watch != 0 {
		now.Stopwatch = stopwatch.Reading{Lap: stopwatch.Lap{Name: l.watch, At: at}, Witnessed: at}
	}
	return now
}

func (l *life) write() {
	l.note("write")
	now := l.moment()
	l.disk = l.record.With("x", Number(1), now.Time).Written(now).After(l.record, now).Stored(now, l.process)
	earlier := l.value.datedOn
	if earlier == nil {
		earlier = l.value.earlier
	}
	l.record, l.value = Record(l.disk), valueTruth{written: l.now, earlier: earlier}
}

func (l *life) keep() {
	now := l.moment()
	if v := &l.value; now.Stopwatch.Name != 0 && (!v.rebooted || v.timed || v.timedBy == l.watch) {
		v.timedBy, v.timed = l.watch, true
	}
	if v, lead := &l.value, l.mesh.origin.Sub(noon); v.rebooted && !l.process.Alone && l.now-v.written+lead <= lifeMaxAge {
		v.lead = max(v.lead, lead)
	}
	l.record = l.record.WithTimeOff(now, l.q)
	if stored := l.record.Stored(now, l.process); stored.Redates(l.disk, time.Second) || stored.ExpiredSince(l.disk, l.q) || stored.Remarks(l.disk, l.q, now, time.Second) {
		l.disk, l.record = stored, Record(stored)
	}
	if v := &l.value; !l.process.Alone && !v.rebooted && l.mesh.dated() {
		v.datedOn = append(v.datedOn, l.mesh)
	}
}

func (l *life) restart(reboot bool) {
	l.note("down: reboot %v", reboot)
	if l.now += l.span(); reboot {
		l.booted, l.own, l.process.Boot = l.now, l.clock(), fmt.Sprint(l.Uint64())
		l.value.rebooted = true
	}
	if l.value.timed = false; l.watch != 0 && l.IntN(3) == 0 {
		l.watch++
		l.note("a new stopwatch")
	}
	l.started, l.process.Began, l.process.Alone = l.now, l.now-l.booted, true
	text, err := json.Marshal(l.disk)
	if err := first(err, json.Unmarshal(text, &l.disk)); err != nil {
		l.t.Fatal(err)
	}
	l.record = l.disk.Resumed(l.process)
	l.note("up at %v with %s", l.moment().Time, text)
}

// spell now and then takes the mesh off its usual time, or back to it.
func (l *life) spell() (leapt bool) {
	if !l.usual.dated() && l.mesh.dated() { // an unset time ends when it is set
		l.usual = l.mesh
	}
	if l.IntN(4) > 0 {
		return false
	}
	if l.mesh == l.usual {
		l.mesh = l.clock()
	} else {
		l.mesh = l.usual
	}
	l.note("mesh time from %v", l.mesh.origin)
	l.keep()
	return true
}

func (l *life) step() {
	if l.usual != (timeline{}) && l.spell() {
		return
	}
	switch l.IntN(16) {
	case 0:
		l.write()
	case 1:
		l.own = l.clock()
		l.note("own clock from %v", l.own.origin)
	case 2:
		l.mesh = l.clock()
		l.note("mesh time from %v", l.mesh.origin)
	case 3, 4, 5:
		l.restart(l.IntN(3) > 0)
	case 6, 7, 8, 9, 10:
		l.process.Alone = false
		l.note("link")
	default:
		for range l.span() / lifeTick {
			l.now += lifeTick
			l.keep()
		}
	}
	l.keep()
}

// fault says which rule the value's age breaks, if any.
func (l *life) fault() string {
	now, v := l.moment(), l.value
	dated := l.record.Dated(now)
	age, known, truth := now.Time.Sub(dated.SetAt("x")), dated.entries[0].basis <= boundedAge, l.now-v.written
	drift := truth/driftShare + time.Second // a leap this small is not saved
	right := timeline{noon}
	rightNow := timeline{now.Time.Add(-l.now)} == right && v.datedOn != nil
	byEarlier := timeline{now.Time.Add(-l.now)} == right && v.rebooted && v.datedOn == nil && v.earlier != nil
	l.note("is %v old, and taken for %v (known: %v)", truth, age, known)
	switch {
	case !v.rebooted && (!known || age != truth):
		return "not exact within the boot of the write"
	case v.timed && truth <= lifeMaxAge && (!known || age != truth):
		return "not exact by the stopwatch"
	case v.timedBy != 0 && known && age == truth:
	case v.rebooted && v.datedOn == nil && v.earlier == nil && known:
		return "given an age, though nothing has measured its time off"
	case byEarlier && !slices.ContainsFunc(v.earlier, timeline.wrong) && (!known || age < truth):
		return "not bounded by the right date of an earlier value"
	case rightNow && !slices.ContainsFunc(v.datedOn, timeline.wrong) && (!known || age < truth || age > truth+v.lead):
		return "not exact between right dates"
	case rightNow && known && age < truth-drift && (v.datedOn[0] == right || v.datedOn[len(v.datedOn)-1] == right):
		return "too young, though its first or its last date was right"
	}
	return ""
}

func TestAgesHoldThroughRandomLives(t *testing.T) {
	q := mustQuestions(t, `fields.x = {type = "number", max_age = "64h"}`)
	faults := map[string]int{}
	for seed := range uint64(9000) {
		l := &life{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, q: q, process: Process{Boot: "first", Alone: true}}
		l.own, l.mesh = l.clock(), l.clock()
		if seed >= 3000 && seed < 7000 {
			l.usual = l.mesh
		}
		if l.runs = seed >= 8000; seed >= 6000 && !l.runs {
			l.watch = 1
		}
		l.write()
		for range 60 {
			l.step()
			if fault := l.fault(); fault != "" {
				if faults[fault]++; faults[fault] == 1 {
					t.Logf("seed %d: %s: %s", seed, fault, l.story)
				}
				break
			}
		}
	}
	if len(faults) > 0 {
		t.Errorf("lives by their first fault: %v", faults)
	}
}
