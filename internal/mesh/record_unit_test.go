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
