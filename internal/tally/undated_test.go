package tally

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func TestAFieldThatMostLackIsRefusedWhileOlderValuesMayBeFresh(t *testing.T) {
	l := layoutFor(t, `
min_group = 1
fields.load = {type = "number", max_age = "1h", correlate = ["x"], percentiles = [90]}
fields.mode = {type = "category", values = ["on"], max_age = "1h"}
fields.x = {type = "number", by = ["mode"]}
models.line = {type = "linear", target = "load", features = ["x"]}`)
	const all = math.MaxUint64
	for name, c := range map[string]struct {
		holders int
		undated Undated
		served  bool
	}{
		"with the date": {0, Undated{}, true}, "none has it": {0, Undated{all, 1, time.Minute}, false}, "a few have it": {4, Undated{all, 5, time.Minute}, false},
		"half have it": {5, Undated{all, 10, time.Minute}, true}, "all older ones have expired": {4, Undated{all, 6, time.Hour}, true},
		"no more wait than have it": {4, Undated{all, 4, time.Minute}, true},
		"another field waits":       {4, Undated{mesh.FieldBit(slices.Index(l.questions.Fields, l.questions.Field("x"))), 6, time.Minute}, true},
	} {
		var records []mesh.Record
		for i := range 10 {
			values := map[string]mesh.Value{"x": mesh.Number(float64(i + 1))}
			if i < c.holders {
				values["load"], values["mode"] = mesh.Number(float64(i*i+1)), mesh.Category("on")
			}
			records = append(records, mesh.NewRecord(values))
		}
		totals := l.totalsOf(0.01, records...)
		totals.Undated = c.undated
		f := l.Figures(totals)
		load, x := f.Fields["load"], f.Fields["x"]
		numbers := []Number{load.Count, f.Fields["mode"].Count, x.By["mode"]["on"].Count, f.Regressions["line"].Count}
		if c.holders > 0 {
			numbers = append(numbers, *load.Mean, load.Median.Number(), load.Correlations["x"], f.Regressions["line"].Intercept)
		}
		for i, n := range numbers {
			if n.Served != c.served {
				t.Errorf("%s: number %d is %+v", name, i, n)
			}
		}
		if !f.Count.Served || !x.Mean.Served {
			t.Errorf("%s: the count is %+v, and the other field's mean %+v", name, f.Count, x.Mean)
		}
	}
}
