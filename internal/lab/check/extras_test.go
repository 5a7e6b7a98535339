package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestExtrasAreHeldToTheRecords(t *testing.T) {
	c := newCensus(1)
	c.keepsRecords = true
	for i := 1.0; i <= 10; i++ {
		c.add(scenario.Record{UplinkMbps: i * i, Loss: i / 100})
	}
	right := map[string]float64{"the trimmed mean of uplink_mbps": 35.5, "percentile 50 of uplink_mbps": 25, "percentile 95 of loss": 0.1, "the fit's slope": 1100}
	for i, e := range extras {
		fits := func(x float64) bool { return exactly(c).fits([]figure{{Estimate(x, 0.001), measureExtra, i}}) }
		if x, known := right[e.name]; known && fits(x) && !fits(x*1.01) {
			delete(right, e.name)
		}
	}
	if len(right) > 0 {
		t.Errorf("these are misjudged: %v", right)
	}
}

func TestAnAnswerThatRefusesAPercentileIsNotFull(t *testing.T) {
	for refused, want := range map[string]completeness{"": full, "95": complete} {
		f := newFixture(20)
		f.plan.File.Figures = true
		a := answerOf(3, Whole, f.records)
		for _, name := range fieldNames {
			a.changeField(name, func(field *Field) {
				field.Percentiles = map[string]Number{"10": exact(1), "50": exact(1), "95": exact(1)}
				delete(field.Percentiles, refused)
			})
		}
		if got := NewGrader(f.History).notesOn(a).completeness; got != want {
			t.Errorf("without percentile %q: got %v, want %v", refused, got, want)
		}
	}
}
