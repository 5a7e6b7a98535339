package sim

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

// bootingAt plays a mesh that loses power at 0.4, and whose routers come up one by one amid some events.
func bootingAt(t *testing.T, boots []float64, events string) Report {
	t.Helper()
	f, all := calmMeshWith(t, len(boots), `{}`), []string(nil)
	for node, at := range boots {
		all = append(all, fmt.Sprintf(`{"at": 0.4, "do": "restart", "nodes": "%d", "for": %.3f}`, node, at-0.4))
	}
	if err := json.Unmarshal([]byte("["+strings.Join(append(all, events), ",")+"]"), &f.Events); err != nil {
		t.Fatal(err)
	}
	f.Epochs = 6
	return simulate(t, f, NoSabotage, 1)
}

func TestASecondWordAmidBootsLabelsNobody(t *testing.T) {
	t.Parallel()
	r := bootingAt(t, []float64{2.76, 0.42, 1.24, 2.58, 0.84, 2.73, 2.97, 2.05, 2.26, 1.53},
		`{"at": 0.6, "do": "accept_losses", "nodes": "1"}, {"at": 3.04, "do": "accept_losses", "nodes": "3"}`)
	if r.Wrong != 0 {
		t.Error(r.Findings)
	}
}

// The first word comes too soon to miss the two, and the second while the pass that takes the first is under way.
func TestASecondWordCoversAJoinerThatTheFirstMissed(t *testing.T) {
	t.Parallel()
	r := bootingAt(t, []float64{0.94, 2.86, 2.91, 2.59, 2.44, 2.18, 2.42, 1.04, 2.09}, `{"at": 3.08, "do": "partition", "nodes": "7-8", "for": 4},
		{"at": 3.137, "do": "accept_losses", "nodes": "6"}, {"at": 3.546, "do": "accept_losses", "nodes": "5"}`)
	if labeled := r.Epochs[len(r.Epochs)-1].Partition; labeled != 2 || r.Wrong != 0 {
		t.Errorf("%d routers say partition, where two are cut off: %v", labeled, r.Findings)
	}
}
