package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// All mixers of a pass are paused, miss two ids, and are the only mixers of the third. Only the others know what those ids showed.
func TestMixersThatSleptGoOnFromTheSidesMemory(t *testing.T) {
	t.Parallel()
	f, err := scenario.Parse([]byte(`{"seed": 1, "nodes": 175, "epochs": 2, "turn": 3,
		"records": {"regions": 2, "uplink": {"dist": "tiers", "values": [940], "shares": [1]}}, "network": {"delay_ms": 2, "jitter_ms": 4},
		"events": [{"at": 0.08, "do": "pause", "nodes": "mixers", "for": 0.2865}, {"at": 0.7, "do": "kill", "nodes": "random:3"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	r := simulate(t, f, NoSabotage, 1)
	if last := r.Epochs[len(r.Epochs)-1]; r.Wrong != 0 || last.Partition != f.Nodes-3 {
		t.Errorf("%d routers say partition in the end, want %d: %v", last.Partition, f.Nodes-3, r.Findings)
	}
}
