package mesh

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// withX is a revision whose only field, x, has some settings.
func withX(t *testing.T, settings string) *Revision {
	t.Helper()
	return &Revision{Questions: numberField(t, "x", settings)}
}

func counts(r Record, under *Revision) bool {
	_, ok := under.Questions.Field("x").Current(r, time.Time{})
	return ok
}

func fromDisk(t *testing.T, text string) Record {
	t.Helper()
	var stored StoredRecord
	if err := json.Unmarshal([]byte(text), &stored); err != nil {
		t.Fatal(err)
	}
	return Record(stored)
}

func overARestart(t *testing.T, r Record) Record {
	t.Helper()
	text, err := json.Marshal(StoredRecord(r))
	if err != nil {
		t.Fatal(err)
	}
	return fromDisk(t, string(text))
}

func TestANumberCountsOnlyInTheUnitThatItWasSetIn(t *testing.T) {
	all, now := []string{noUnit, asFraction, inMega, inKilo}, time.Now()
	given := Record{}.With("x", Number(0.5), now)
	lacking := &Revision{Questions: numberField(t, "y", noUnit)}
	for _, before := range all {
		then := withX(t, before)
		for how, r := range map[string]Record{
			"a write":                   given.SetIn(now, then, then),
			"a write ahead of a field":  given.SetIn(now, lacking, then),
			"a first record":            given.GivenWith(then),
			"one ahead of its revision": overARestart(t, given.GivenWith(lacking)).Upgraded(lacking, nil).WithAwaitedUnits([]*Revision{lacking, then}),
		} {
			for _, after := range all {
				later := withX(t, after)
				r := overARestart(t, r).Upgraded(later, nil).WithAwaitedUnits([]*Revision{later})
				lapses := later.Questions.Lapses(r, time.Time{})
				if counts(r, later) != (before == after) || (len(lapses) == 0) != (before == after) || !r.Has("x") {
					t.Errorf("%s under %q, read under %q, is %+v and lapses as %v", how, before, after, r, lapses)
				}
			}
		}
	}
}

func TestAFirstRecordIsInDoubtIfRivalsGiveItsFieldTwoUnits(t *testing.T) {
	file, mega, kilo := &Revision{Questions: numberField(t, "y", noUnit)}, withX(t, inMega), withX(t, inKilo)
	r := NewRecord(map[string]Value{"x": Number(20)}).GivenWith(file).WithAwaitedUnits([]*Revision{file, mega, kilo})
	if counts(r, mega) || counts(r, kilo) {
		t.Errorf("the record is %+v", r)
	}
}

// An earlier release has signed the waiting revision.
func TestAWriteThatNeedsAWaitingChangeOfUnitIsInDoubt(t *testing.T) {
	inForce := withX(t, inMega+"\n[fields.loss]\ntype = 'number'\n"+asFraction)
	waiting := withX(t, inKilo+"\n[fields.loss]\ntype = 'number'\nunit = '%'")
	for object, plain := range map[string]bool{`{"x": 20, "loss": 0.02}`: true, `{"x": 20000, "loss": 2}`: false} {
		now := time.Now()
		r, err := waiting.Questions.ParseRecord([]byte(object), now)
		if r = r.SetIn(now, inForce, waiting); err != nil || counts(r, waiting) || counts(r, inForce) != plain {
			t.Errorf("%s is stored as %+v: %v", object, r, err)
		}
	}
}

func TestEachFormInWhichTheLastReleaseStoredANumberIsRead(t *testing.T) {
	f, key, _ := signedMesh(t)
	third, err := f.Sign(key, 3, 1, numberField(t, "x", inMega))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		stored, field        string
		unrevised, afterAGap bool
	}{
		{`"unit": "Mbit/s"`, inMega, true, true},
		{`"unit": "kbit/s"`, inMega, false, false},
		{`"unit": "Mbit/s", "bare": true`, inMega, true, true},
		{`"bare": true, "unit_doubt": {"after": 4, "clear": 5}`, noUnit, true, true},
		{`"bare": true, "unit_doubt": {"after": 1}`, inMega, false, false},
		{`"unit": "Mbit/s", "unit_doubt": {"after": 1, "early": true}`, inMega, true, false},
		{`"unit": "kbit/s", "unit_doubt": {"after": 1, "early": true}`, inMega, false, false},
		{`"unit": "Mbit/s", "unit_doubt": {"after": 0, "early": true, "found": 7, "found_number": 3}`, inMega, true, true},
		{`"unit": "Mbit/s", "unit_doubt": {"after": 2, "astray": true}`, inMega, false, false},
		{`"unit": "Mbit/s", "unit_doubt": {"after": 3, "untold": 7}`, inMega, false, false},
	} {
		r, file := fromDisk(t, `{"x": {"value": 20, `+c.stored+`}}`), withX(t, c.field)
		if counts(r.Upgraded(file, nil), file) != c.unrevised || counts(r.Upgraded(file, []string{string(third.Document)}), file) != c.afterAGap {
			t.Errorf("%+v is read as %+v", c, r)
		}
	}
}

// Each history has revisions of an earlier release, and a number that was set under one. The router has forgotten some of the older.
func TestAnUpgradeGivesANumberItsOwnUnitOrNone(t *testing.T) {
	f, key, _ := signedMesh(t)
	random, all := rand.New(rand.NewPCG(1, 2)), []string{noUnit, inMega, inKilo}
	for range 300 {
		units := []string{all[random.IntN(len(all))]}
		var documents []string
		provable := true
		for number, last := 1, random.IntN(4); number <= last; number++ {
			units = append(units, []string{units[0], all[random.IntN(len(all))]}[random.IntN(2)])
			r, err := f.Sign(key, uint32(number), 1, numberField(t, "x", units[number]))
			if err != nil {
				t.Fatal(err)
			}
			held := number == last || random.IntN(3) > 0
			if held {
				documents = append(documents, string(r.Document))
			}
			provable = provable && held && units[number] == units[0]
		}
		setIn := units[random.IntN(len(units))]
		r := overARestart(t, fromDisk(t, `{"x": {"value": 20}}`).Upgraded(withX(t, units[0]), documents))
		for _, unit := range all {
			under := withX(t, unit)
			if counts(r.Upgraded(under, nil), under) != (provable && unit == setIn) {
				t.Fatalf("set under %q of %q, with %d documents, it is %+v under %q", setIn, units, len(documents), r, unit)
			}
			if lapses := under.Questions.Lapses(r, time.Time{}); !provable && !strings.Contains(lapses[0].Why, "its unit is not known") {
				t.Fatalf("it lapses as %v", lapses)
			}
		}
	}
}
