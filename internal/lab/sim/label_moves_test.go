package sim

import (
	"encoding/json"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// sixAmid plays six routers on good lines.
func sixAmid(t *testing.T, epochs int, events string) Report {
	t.Helper()
	return simulate(t, sixWith(t, epochs, events), NoSabotage, 1)
}

func sixWith(t *testing.T, epochs int, events string) scenario.File {
	t.Helper()
	f := calmMeshWith(t, 6, `{}`)
	if err := json.Unmarshal([]byte("["+events+"]"), &f.Events); err != nil {
		t.Fatal(err)
	}
	f.Epochs = epochs
	return f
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

// The revisions make the side refuse the ids from 1.5 to 2.5. Its counts would have been 4, 3 and 5.
func TestRoutersThatAreReplacedByDegreesAmidRefusalsMakeNoMinority(t *testing.T) {
	t.Parallel()
	r := sixAmid(t, 7, `{"at": 0.6, "do": "kill", "nodes": "4-5"}, {"at": 1.16, "do": "join", "nodes": "random:3"},
		{"at": 1.473, "do": "revise", "nodes": "0", "value": 0}, {"at": 1.9, "do": "kill", "nodes": "3"},
		{"at": 1.973, "do": "revise", "nodes": "0", "value": 0}, {"at": 2.2, "do": "leave", "nodes": "2"},
		{"at": 2.473, "do": "revise", "nodes": "0", "value": 0}, {"at": 2.8, "do": "join", "nodes": "random:1"}`)
	if r.Wrong != 0 {
		t.Error(r.Findings)
	}
}
