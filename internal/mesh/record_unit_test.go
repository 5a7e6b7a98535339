package mesh

import (
	"encoding/json"
	"slices"
	"testing"
	"time"
)

func TestANumberCountsOnlyInTheUnitThatItWasSetIn(t *testing.T) {
	const none, fraction, mega, kilo = "", "min = 0\nmax = 1", "unit = 'Mbit/s'", "unit = 'kbit/s'"
	f, key, _ := signedMesh(t)
	for _, c := range []struct {
		revisions []string
		counts    bool
	}{
		{[]string{mega, mega}, true}, {[]string{mega, kilo}, false}, {[]string{mega, kilo, mega}, true}, {[]string{mega, none}, false},
		{[]string{fraction, "unit = '%'"}, false}, {[]string{fraction, "min = 0\nmax = 100"}, false},
		{[]string{none, mega}, true}, {[]string{none, fraction}, true}, {[]string{none, mega, kilo}, false},
		{[]string{none, mega, none}, true}, {[]string{none, fraction, none}, true}, {[]string{none, mega, none, kilo}, false},
		{[]string{none, mega + "\nmin = 1", kilo}, false}, {[]string{none, mega + "\nmin = 1", mega}, true},
	} {
		last := withX(t, f, key, 0, "", c.revisions[0])
		first, r := last.Questions, setUnder(0.5, last, last)
		for _, settings := range c.revisions[1:] {
			var stored StoredRecord
			if text, err := json.Marshal(StoredRecord(r.Under(last))); err != nil || json.Unmarshal(text, &stored) != nil {
				t.Fatal(err, string(text))
			}
			r, last = Record(stored), withX(t, f, key, last.Number+1, last.Lineage(nil), settings)
		}
		q := last.Questions
		if _, counts := q.Field("x").Current(r, time.Time{}); counts != c.counts || (len(q.Lapses(r, time.Time{})) == 0) != c.counts || !r.Has("x") {
			t.Errorf("%q: it counts: %v, and lapses as %v", c.revisions, counts, q.Lapses(r, time.Time{}))
		}
		const warning = "stored values of x become missing on every router, until they are set in the new unit"
		if len(c.revisions) == 2 && slices.Contains(Diff(first, q), warning) == c.counts {
			t.Errorf("%q: the change reads as %q", c.revisions, Diff(first, q))
		}
	}
}

// withX signs questions whose field x has some settings.
func withX(t *testing.T, f *File, key SigningKey, number uint32, lineage, settings string) *Revision {
	t.Helper()
	q, err := ParseQuestions([]byte("[fields.x]\ntype = 'number'\n" + settings))
	if err != nil {
		t.Fatal(err)
	}
	if number == 0 {
		return &Revision{Questions: q}
	}
	r, err := f.SignAfter(lineage, key, number, 1, q)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func setUnder(x float64, inForce, newest *Revision) Record {
	return Record{}.With("x", Number(x), time.Time{}).SetIn(time.UnixMilli(0), inForce, newest)
}

func counts(r Record, under *Revision) bool {
	_, ok := under.Questions.Field("x").Current(r, time.Time{})
	return ok
}

func TestAUnitIsTheFirstOnlyIfNoRevisionBeforeItCanHaveNamedAnother(t *testing.T) {
	f, key, _ := signedMesh(t)
	sign := func(number uint32, lineage, settings string) *Revision {
		return withX(t, f, key, number, lineage, settings)
	}
	const mega, kilo = "unit = 'Mbit/s'", "unit = 'kbit/s'"
	file, one, rival := sign(0, "", ""), sign(1, "", ""), sign(1, "", kilo)
	plain, same, other := sign(2, one.Lineage(nil), "min = 0"), sign(2, one.Lineage(nil), mega), sign(2, one.Lineage(nil), kilo)
	untold, undone := sign(2, "", ""), sign(3, other.Lineage(nil), "")
	vouched := func(lineage string, number uint32) string {
		lineage, err := WithSameUnits(lineage, number)
		if err != nil {
			t.Fatal(err)
		}
		return lineage
	}
	for name, c := range map[string]struct {
		before  *Revision
		number  uint32
		lineage string
		counts  bool
	}{
		"the next":                        {one, 2, one.Lineage(nil), true},
		"the next, perhaps after a rival": {one, 2, "", false},
		"the next after a rival":          {one, 2, rival.Lineage(nil), false},
		"a gap with no lineage":           {one, 5, "", false},
		"a gap after a kept draft":        {one, 5, one.Lineage(nil), false},
		"a gap that its signer vouches":   {one, 5, vouched(sign(4, one.Lineage(nil), "").Lineage(nil), 5), true},
		"the first names none":            {file, 2, one.Lineage(nil), true},
		"the first is not told of":        {file, 2, "", false},
		"one between names none":          {one, 3, plain.Lineage(nil), true},
		"its loser names another":         {one, 3, plain.Lineage([]*Revision{other}), false},
		"one between names the same":      {one, 3, same.Lineage(nil), true},
		"one between names another":       {one, 3, other.Lineage(nil), false},
		"whatever its signer vouches":     {one, 3, vouched(other.Lineage(nil), 3), false},
		"an older node shows the change":  {one, 3, vouched(LineageAfter(sign(2, "", kilo), sign(2, "", kilo), nil), 3), false},
		"another was undone":              {one, 4, undone.Lineage(nil), false},
		"the lineage ends before a gap":   {file, 3, untold.Lineage(nil), false},
		"the gap lies before the number":  {untold, 3, untold.Lineage(nil), false},
		"its field had lost a unit":       {undone, 4, undone.Lineage(nil), false},
		"the word about units is damaged": {one, 3, "units@2=0,x", false},
	} {
		if counts(setUnder(5, c.before, c.before), sign(c.number, c.lineage, mega)) != c.counts {
			t.Errorf("%s: it counts: %v", name, !c.counts)
		}
	}
}

func TestANumberThatOnlyAWaitingRevisionAllowsIsInThatOnesUnitThoughThatIsNone(t *testing.T) {
	f, key, _ := signedMesh(t)
	inForce, waiting := withX(t, f, key, 0, "", "min = 0\nmax = 1"), withX(t, f, key, 1, "", "")
	r := setUnder(40, inForce, waiting).Under(inForce)
	if !counts(r, waiting) {
		t.Errorf("the record is %+v", r)
	}
}

func TestAWriteIsInTheComingUnitsOnlyIfOneOfItsNumbersMustBe(t *testing.T) {
	f, key, _ := signedMesh(t)
	inForce := withX(t, f, key, 0, "", "unit = 'Mbit/s'\n[fields.loss]\ntype = 'number'\nmin = 0\nmax = 1")
	waiting := withX(t, f, key, 1, "", "unit = 'kbit/s'\n[fields.loss]\ntype = 'number'\nunit = '%'\n[fields.added]\ntype = 'number'")
	for object, coming := range map[string]bool{`{"x": 20, "loss": 2}`: true, `{"x": 20, "loss": 0.02}`: false, `{"x": 20, "added": 3}`: false} {
		now := time.Now()
		r, err := waiting.Questions.ParseRecord([]byte(object), now)
		if r = r.SetIn(now, inForce, waiting); err != nil || counts(r, waiting) != coming || counts(r, inForce) == coming {
			t.Errorf("%s is stored as %+v: %v", object, r, err)
		}
	}
}

func TestUndoingARevisionMakesNoPercentageAFraction(t *testing.T) {
	f, key, _ := signedMesh(t)
	const fraction = "min = 0\nmax = 1"
	f.Revision = withX(t, f, key, 0, "", fraction)
	percent := withX(t, f, key, 1, "", "min = 0\nmax = 100")
	undone := withX(t, f, key, 2, percent.Lineage(nil), fraction)
	r := setUnder(0.5, percent, percent).Under(percent).Awaiting(percent, []*Revision{undone}).Under(undone)
	if counts(r, undone) || !counts(r, percent) || !slices.Equal(undone.DoubtfulFirstUnits(percent.Questions), []string{"x"}) {
		t.Errorf("the record is %+v", r)
	}
	if ahead := setUnder(0.5, percent, percent).Awaiting(f.Revision, []*Revision{percent, undone}); counts(ahead, undone) {
		t.Errorf("set while the revision waited, the record is %+v", ahead)
	}
}

func TestAFirstRecordTakesNoUnitThatMayHaveComeAfterIt(t *testing.T) {
	f, key, _ := signedMesh(t)
	const none, milli, whole = "", "unit = 'ms'", "unit = 's'"
	for _, c := range []struct {
		file, first string
		told        bool
		found       uint32
		counts      bool
	}{
		{milli, none, false, 1, false}, {milli, whole, true, 2, false}, {none, none, false, 1, true}, {none, milli, true, 2, false}, {none, whole, true, 2, true},
		{whole, whole, true, 2, true}, {whole, none, true, 2, true}, {whole, milli, true, 2, false}, {whole, milli, false, 2, false},
	} {
		file, lineage := withX(t, f, key, 0, "", c.file), ""
		if c.told {
			lineage = withX(t, f, key, 1, "", c.first).Lineage(nil)
		}
		found := withX(t, f, key, c.found, lineage, whole)
		given := NewRecord(map[string]Value{"x": Number(25)}).Early(file)
		joined := func(r Record, uptime time.Duration) bool {
			return counts(r.Joining(Found{found, time.Minute, true, file, found}, uptime), found)
		}
		rebooted := given.Stored(Moment{}, Process{Boot: "first", Alone: true}).Resumed(Process{Boot: "second"})
		if !joined(given, time.Second) || joined(given, time.Hour) != c.counts || joined(rebooted, time.Second) != c.counts || counts(given, found) != c.counts {
			t.Errorf("%+v: it counts if given later: %v, earlier: %v, before a reboot: %v", c, joined(given, time.Second), joined(given, time.Hour), joined(rebooted, time.Second))
		}
	}
}

func TestAFirstRecordKeepsItsUnitOverARebootOfItsMinority(t *testing.T) {
	f, key, _ := signedMesh(t)
	file, first := withX(t, f, key, 0, "", "unit = 'ms'"), withX(t, f, key, 1, "", "unit = 's'")
	undone := withX(t, f, key, 2, first.Lineage(nil), "unit = 'ms'")
	join := func(r Record, found *Revision, final bool) Record {
		return r.Joining(Found{found, time.Minute, final, file, found}, time.Second)
	}
	given := NewRecord(map[string]Value{"x": Number(25)}).Early(file)
	rebooted := join(given, first, false).Stored(Moment{}, Process{Boot: "first", Alone: true}).Resumed(Process{Boot: "second"})
	for _, final := range []bool{false, true} {
		if r := join(rebooted, first, final); !counts(r, first) || counts(r, undone) {
			t.Errorf("under the same revision, final %v, the record is %+v", final, r)
		}
		if r := join(rebooted, undone, final); counts(r, first) {
			t.Errorf("its side was behind, final %v, and the record is %+v", final, r)
		}
	}
	next := withX(t, f, key, 2, first.Lineage(nil), "unit = 's'")
	for name, c := range map[string]struct {
		*Revision
		counts bool
	}{
		"that changed no unit":         {next, true},
		"after that":                   {withX(t, f, key, 3, next.Lineage(nil), "unit = 's'"), true},
		"that undid a change":          {withX(t, f, key, 3, undone.Lineage(nil), "unit = 's'"), false},
		"that tells nothing":           {withX(t, f, key, 2, "", "unit = 's'"), false},
		"after a rival of the first":   {withX(t, f, key, 2, withX(t, f, key, 1, "", "unit = 'us'").Lineage(nil), "unit = 's'"), false},
		"after one that named no unit": {withX(t, f, key, 3, withX(t, f, key, 2, first.Lineage(nil), "").Lineage(nil), "unit = 's'"), false},
	} {
		if r := join(join(rebooted, c.Revision, false), c.Revision, true).Under(c.Revision); counts(r, c.Revision) != c.counts {
			t.Errorf("under a revision %s the record is %+v", name, r)
		}
	}
}

func TestAFirstRecordIsInTheComingUnitsIfOneOfItsNumbersMustBe(t *testing.T) {
	f, key, _ := signedMesh(t)
	file := withX(t, f, key, 0, "", "unit = 'Mbit/s'\n[fields.loss]\ntype = 'number'\nmin = 0\nmax = 1")
	waiting := withX(t, f, key, 1, "", "unit = 'kbit/s'\n[fields.loss]\ntype = 'number'\nunit = '%'")
	for loss, coming := range map[float64]bool{2: true, 0.02: false} {
		r := NewRecord(map[string]Value{"x": Number(20), "loss": Number(loss)}).Early(file).Joining(Found{file, 0, true, file, waiting}, 0)
		if counts(r, waiting) != coming || counts(r, file) == coming {
			t.Errorf("the record is %+v", r)
		}
	}
}
