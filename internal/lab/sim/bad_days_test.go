package sim

import (
	"path/filepath"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

const badDays = "bad-days"

// TestBadDay plays each outage among 1,000 routers, the fewest of whom some line is always down. The files' floors are for
// ten times as many, where one doubt costs no id. A mesh that goes silent after the outage answers under half.
func TestBadDay(t *testing.T) {
	const seeds, least = 3, 0.7
	forEachFile(t, filepath.Join(scenarios, badDays), func(t *testing.T, _ string, f scenario.File) {
		f.Nodes, f.MinAnswered = scaledNodes, least
		plan, err := scenario.Expand(f, 40*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		rates, err := RunSeeds(t.Context(), plan, seeds, func(p *scenario.Plan) (Protocol, error) { return Shipped(p, NoSabotage) }, Options{Cores: 1})
		if err != nil {
			t.Fatal(err)
		}
		if err := rates.Verdict(f); err != nil {
			t.Errorf("%s\n%v", f.Why, err)
		}
	})
}
