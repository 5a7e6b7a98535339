package mesh

import (
	"encoding/json"
	"slices"
	"testing"
	"time"
)

func TestANumberCountsOnlyInTheUnitThatItWasSetIn(t *testing.T) {
	const none, fraction, mega, kilo = "", "min = 0\nmax = 1", "unit = 'Mbit/s'", "unit = 'kbit/s'"
	with := func(settings string) *Questions {
		q, err := ParseQuestions([]byte("[fields.x]\ntype = 'number'\n" + settings))
		if err != nil {
			t.Fatal(err)
		}
		return q
	}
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
		q := with(c.revisions[0])
		first := q
		r, err := q.ParseRecord([]byte(`{"x": 0.5}`), time.Time{})
		for _, settings := range c.revisions[1:] {
			var stored StoredRecord
			if text, _ := json.Marshal(StoredRecord(r.WithUnits(q))); err != nil || json.Unmarshal(text, &stored) != nil {
				t.Fatal(err, string(text))
			}
			r, q = Record(stored), with(settings)
		}
		if _, counts := q.Field("x").Current(r, time.Time{}); counts != c.counts || (len(q.Lapses(r, time.Time{})) == 0) != c.counts || !r.Has("x") {
			t.Errorf("%q: it counts: %v, and lapses as %v", c.revisions, counts, q.Lapses(r, time.Time{}))
		}
		const warning = "stored values of x become missing on every router, until they are set in the new unit"
		if len(c.revisions) == 2 && slices.Contains(Diff(first, q), warning) == c.counts {
			t.Errorf("%q: the change reads as %q", c.revisions, Diff(first, q))
		}
	}
}

func TestAUnitIsTheFirstOnlyIfNoRevisionBeforeItCanHaveNamedAnother(t *testing.T) {
	f, key, _ := signedMesh(t)
	sign := func(number uint32, lineage, settings string) *Revision {
		q, err := ParseQuestions([]byte("[fields.x]\ntype = 'number'\n" + settings))
		if err != nil {
			t.Fatal(err)
		}
		r, err := f.SignAfter(lineage, key, number, 1, q)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	const mega, kilo = "unit = 'Mbit/s'", "unit = 'kbit/s'"
	one := sign(1, "", "")
	file := &Revision{Questions: one.Questions}
	plain, same, other := sign(2, one.Lineage(nil), "min = 0"), sign(2, one.Lineage(nil), mega), sign(2, one.Lineage(nil), kilo)
	for name, c := range map[string]struct {
		before  *Revision
		number  uint32
		lineage string
		held    []*Revision
		counts  bool
	}{
		"the next":                      {one, 2, "", nil, true},
		"a gap with no lineage":         {one, 5, "", nil, false},
		"a gap that its signer saw":     {one, 5, "skips=2-4 " + one.Lineage(nil), nil, false},
		"a gap after a kept draft":      {one, 5, one.Lineage(nil), nil, false},
		"a gap after the mesh file":     {file, 5, "", nil, false},
		"the first was missed":          {file, 2, one.Lineage(nil), nil, false},
		"the first was held":            {file, 2, one.Lineage(nil), []*Revision{one}, true},
		"one between was missed":        {one, 3, plain.Lineage(nil), []*Revision{same}, false},
		"one between names none":        {one, 3, plain.Lineage([]*Revision{other}), []*Revision{plain}, true},
		"one between names the same":    {one, 3, same.Lineage(nil), []*Revision{same}, true},
		"one between names another":     {one, 3, other.Lineage(nil), []*Revision{other}, false},
		"the lineage ends before a gap": {file, 3, plain.word(), []*Revision{plain}, false},
	} {
		after := sign(c.number, c.lineage, mega)
		r, err := one.Questions.ParseRecord([]byte(`{"x": 5}`), time.Time{})
		if _, counts := after.Questions.Field("x").Current(r.Skipping(c.before, after, c.held, false), time.Time{}); err != nil || counts != c.counts {
			t.Errorf("%s: it counts: %v, %v", name, counts, err)
		}
	}
}

func TestANumberThatOnlyAWaitingRevisionAllowsIsInThatOnesUnitThoughThatIsNone(t *testing.T) {
	inForce, err := ParseQuestions([]byte("[fields.x]\ntype = 'number'\nmin = 0\nmax = 1"))
	waiting, other := ParseQuestions([]byte("[fields.x]\ntype = 'number'"))
	if err != nil || other != nil {
		t.Fatal(err, other)
	}
	now := time.Now()
	r, err := waiting.Patch(Record{}, []byte(`{"x": 40}`), now)
	if r = r.SetIn(now, inForce, waiting).WithUnits(inForce, waiting); err != nil || len(waiting.Lapses(r, now)) != 0 {
		t.Errorf("it lapses as %v: %v", waiting.Lapses(r, now), err)
	}
}

func TestAFirstRecordTakesNoUnitThatMayHaveComeAfterIt(t *testing.T) {
	const other, none, milli, whole = "[fields.y]\n", "[fields.x]\n", "[fields.x]\nunit = 'ms'\n", "[fields.x]\nunit = 's'\n"
	revision := func(number uint32, field string) *Revision {
		q, err := ParseQuestions([]byte(field + "type = 'number'"))
		if err != nil {
			t.Fatal(err)
		}
		return &Revision{Number: number, Questions: q}
	}
	for _, c := range []struct {
		file   string
		found  uint32
		counts bool
	}{{milli, 1, false}, {milli, 2, false}, {none, 1, true}, {none, 2, false}, {other, 1, true}, {other, 2, false}, {whole, 2, true}} {
		found := revision(c.found, whole)
		given, err := found.Questions.ParseRecord([]byte(`{"x": 25}`), time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		counts := func(r Record, uptime time.Duration) bool {
			r = r.JoiningUnder(revision(0, c.file), found, time.Minute, uptime).WithUnits(found.Questions)
			return len(found.Questions.Lapses(r, time.Time{})) == 0
		}
		rebooted := given.Stored(Moment{}, Process{Boot: "first", Alone: true}).Resumed(Process{Boot: "second"})
		if !counts(given, time.Second) || counts(given, time.Hour) != c.counts || counts(rebooted, time.Second) != c.counts {
			t.Errorf("%+v: it counts if given later: %v, earlier: %v, before a reboot: %v", c, counts(given, time.Second), counts(given, time.Hour), counts(rebooted, time.Second))
		}
	}
}

func TestALineageTellsOfAUnitThatARouterNeverSaw(t *testing.T) {
	f, key, _ := signedMesh(t)
	in := func(unit string) *Questions {
		q, err := ParseQuestions([]byte("[fields.x]\ntype = 'number'\n" + unit))
		if err != nil {
			t.Fatal(err)
		}
		return q
	}
	whole := in("unit = 's'")
	given, err := whole.ParseRecord([]byte(`{"x": 25}`), time.Time{})
	for missed, counts := range map[*Questions]bool{in("unit = 'ms'"): false, whole: true, in(""): true} {
		second, other := f.SignAfter(Replacing("", missed, whole, 2), key, 2, 1, whole)
		if err != nil || other != nil {
			t.Fatal(err, other)
		}
		third, err := f.SignAfter(second.Lineage(nil), key, 3, 1, whole)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range []*Revision{second, third} {
			member, joiner := given.Skipping(&Revision{Questions: in("")}, found, nil, true), given.JoiningUnder(&Revision{Questions: whole}, found, time.Minute, time.Hour)
			if (len(whole.Lapses(member, time.Time{})) == 0) != counts || (len(whole.Lapses(joiner, time.Time{})) == 0) != counts {
				t.Errorf("after %q, under revision %d, a member has %+v and a joiner %+v", missed.Field("x").In(), found.Number, member, joiner)
			}
		}
	}
}
