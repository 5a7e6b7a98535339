package sim

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestOneOffQuestionsAreRightThroughFaultsAndCostNoAnswer(t *testing.T) {
	t.Parallel()
	for name, least := range map[string]float64{"lanternmesh": 1, "tiny-1": 1, "loss-10": 1, "crash-in-pass": 0.75, "cut-heal": 0.75, "churn-heavy": 0.5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, err := scenario.Load("../../../scenarios/" + name + ".json")
			if err != nil {
				t.Fatal(err)
			}
			f.Nodes, f.Turn, f.Asks = min(f.Nodes, 48), 4, []string{"groups", "strings", "top", "rest"}
			plan, err := scenario.Expand(f, time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			shipped, err := Shipped(plan, NoSabotage)
			if err != nil {
				t.Fatal(err)
			}
			r, err := Run(t.Context(), plan, shipped, Options{Cores: 1})
			if err != nil {
				t.Fatal(err)
			}
			if err := r.Verdict(f); err != nil || r.Asks.Complete < len(f.Asks) || float64(r.Asks.Answered) < least*float64(r.Asks.Asked) {
				t.Errorf("%v: %v", &r.Asks, err)
			}
		})
	}
}
