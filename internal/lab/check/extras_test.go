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
