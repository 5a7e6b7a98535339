package sim

import (
	"testing"
	"time"
)

// Two have written the other four off. Two of those are left when the cut heals, and have refused since the time 1.5.
func TestTheCheckerTakesNoOtherSidesAnswerForASidesOwnPast(t *testing.T) {
	t.Parallel()
	f := sixWith(t, 5, `{"at": 0.471, "do": "partition", "nodes": "4-5", "for": 2.004}, {"at": 1.473, "do": "revise", "nodes": "4", "value": 0},
		{"at": 1.973, "do": "revise", "nodes": "3", "value": 0}, {"at": 2.126, "do": "restart_politely", "nodes": "0", "for": 1},
		{"at": 2.296, "do": "accept_losses", "nodes": "5"}, {"at": 2.442, "do": "accept_losses", "nodes": "4"}, {"at": 2.465, "do": "kill", "nodes": "3"}`)
	for r := range reportsOf(t, f, time.Minute, 10) {
		if r.Wrong != 0 {
			t.Error(r.Seed, r.Findings)
		}
	}
}
