package engine_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/mesh"
)

func TestClocksThatGoWrongCostNoCountAndFewAnswers(t *testing.T) {
	const file = `{"name": "clocks", "seed": %d, "nodes": 20, "epochs": 3, "min_answered": %v,
		"records": {"regions": 2, "uplink": {"dist": "lognormal", "median": 18, "sigma": 1}},
		"network": {"loss": 0.019, "delay_ms": 20, "jitter_ms": 40}, "events": [%s]}`
	for name, c := range map[string]struct {
		event    string
		answered float64
	}{
		"two keepers run fast": {`{"at": 1, "do": "speed_clock", "nodes": "random:2", "value": 1.1}`, 0.9},
		"two keepers run slow": {`{"at": 1, "do": "speed_clock", "nodes": "random:2", "value": 0.9}`, 0.9},
		"all step by 3 s":      {`{"at": 1, "do": "step_clock", "nodes": "0-19", "value": 3}`, 0.7},
	} {
		for seed := range 3 {
			t.Run(fmt.Sprint(name, ", seed ", seed+1), func(t *testing.T) {
				t.Parallel()
				report := playFile(t, fmt.Sprintf(file, seed+1, c.answered, c.event))
				if report.Wrong > 0 || report.AnsweredShare < c.answered {
					t.Errorf("%d wrong answers, and %.3f answered", report.Wrong, report.AnsweredShare)
				}
			})
		}
	}
}

func playFile(t *testing.T, file string) sim.Report {
	t.Helper()
	var f scenario.File
	if err := json.Unmarshal([]byte(file), &f); err != nil {
		t.Fatal(err)
	}
	plan, err := scenario.Expand(f, 48*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	plan.Engine = mesh.Seats
	p, err := sim.Shipped(plan, sim.NoSabotage)
	if err != nil {
		t.Fatal(err)
	}
	report, err := sim.Run(t.Context(), plan, p, sim.Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	return report
}
