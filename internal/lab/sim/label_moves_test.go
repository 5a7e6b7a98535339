package sim

import (
	"encoding/json"
	"testing"
)

// sixAmid plays six routers on good lines.
func sixAmid(t *testing.T, epochs int, events string) Report {
	t.Helper()
	f := calmMeshWith(t, 6, `{}`)
	if err := json.Unmarshal([]byte("["+events+"]"), &f.Events); err != nil {
		t.Fatal(err)
	}
	f.Epochs = epochs
	return simulate(t, f, NoSabotage, 1)
}

// The cut heals so near an epoch's start that the side counts router 4 in an answer which that router may not serve.
func TestALeaverIsBackThoughItRefusesTheFirstAnswerThatCountsIt(t *testing.T) {
	t.Parallel()
	r := sixAmid(t, 7, `{"at": 0.3, "do": "kill", "nodes": "5"}, {"at": 0.8, "do": "restart_politely", "nodes": "4", "for": 0.3},
		{"at": 1, "do": "partition", "nodes": "4", "for": 3.5}`)
	if r.Wrong != 0 {
		t.Error(r.Findings)
	}
}
