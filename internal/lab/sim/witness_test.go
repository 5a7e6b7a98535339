package sim

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// The checker looks for a set near a witness that does not fit, so only this test shows that the witness itself is right.
func TestTheWitnessNamesTheRecordsThatAnAnswerHolds(t *testing.T) {
	for name, events := range map[string]string{
		"calm":                "",
		"joiners":             `{"at": 1.1, "do": "join", "nodes": "random:20%"}`,
		"two sides":           `{"at": 0.3, "do": "partition", "sides": [0.6, 0.4], "for": 20}`,
		"a mixer has an heir": `{"at": 0.985, "do": "kill", "nodes": "mixer"}, {"at": 1.99, "do": "kill", "nodes": "busiest"}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 3 {
				w, answers := playForWitness(t, seed+1, events)
				if len(answers) < 4 {
					t.Errorf("seed %d: only %d answers were served", seed+1, len(answers))
				}
				for _, a := range answers {
					held, sum := w.history.Held(a), 0.0
					for _, node := range held {
						sum += w.plan.Records[node].UplinkMbps
					}
					count, mean := float64(len(held)), a.Fields["uplink_mbps"].Mean
					if count < a.Count.Low || count > a.Count.High || mean.Served && (sum/count < mean.Low || sum/count > mean.High) {
						t.Errorf("seed %d, epoch %d: the witness has %v records with a mean of %v, the answer %v and %v", seed+1, a.Epoch.ID, count, sum/count, a.Count, mean)
					}
				}
			}
		})
	}
}

// playForWitness uses a mesh so small that one record more or less shows in the count.
func playForWitness(t *testing.T, seed int, events string) (*world, map[resultKey]*check.Answer) {
	t.Helper()
	testenv.Long(t)
	f, err := scenario.Parse(fmt.Appendf(nil, `{"seed": %d, "nodes": 50, "epochs": 3, "records": {"uplink": {"dist": "lognormal", "median": 18, "sigma": 1.2}},
		"network": {"loss": 0.019, "delay_ms": 20, "jitter_ms": 40}, "events": [%s]}`, seed, events))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	protocol, err := Shipped(plan, NoSabotage)
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(plan, protocol, Options{Cores: 1})
	if _, err := w.run(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	return w, protocol.(*shipped).served
}
