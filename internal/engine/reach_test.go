package engine_test

import (
	"fmt"
	"testing"
)

func TestRoutersThatReachEachOtherOnlyThroughOthersAnswerTogether(t *testing.T) {
	t.Parallel()
	const file = `{"name": "reach", "seed": %d, "epochs": 5, "records": {"regions": 2, "uplink": {"dist": "lognormal", "median": 18, "sigma": 1}},
		"network": {"loss": 0.019, "delay_ms": 20, "jitter_ms": 40}, %s}`
	for name, c := range map[string]struct {
		mesh     string
		answered float64
	}{
		"a fifth of all pairs is blocked": {`"nodes": 40, "turn": 1, "events": [{"at": 0, "do": "block_pairs", "value": 0.2}]`, 0.9},
		"a chain of two go-betweens": {`"nodes": 12, "events": [{"at": 1.5, "do": "block_pairs", "nodes": "10", "against": "0-8", "value": 1},
			{"at": 1.5, "do": "block_pairs", "nodes": "11", "against": "0-9", "value": 1}]`, 0.5},
		"two move, and are cut off together": {`"nodes": 30, "events": [{"at": 0.3, "do": "change_address", "nodes": "3-4"},
			{"at": 1.5, "do": "partition", "nodes": "3-4", "for": 3}]`, 0.9},
		"two move while the third is off": {`"nodes": 3, "calm_after": 2.45, "events": [{"at": 0.7, "do": "restart", "nodes": "0", "for": 1.75},
			{"at": 1.3, "do": "change_address", "nodes": "1-2"}]`, 0.5},
	} {
		for seed := range 3 {
			t.Run(fmt.Sprint(name, ", seed ", seed+1), func(t *testing.T) {
				t.Parallel()
				if report := playFile(t, fmt.Sprintf(file, seed+1, c.mesh)); report.Wrong > 0 || report.AnsweredShare < c.answered {
					t.Errorf("%d wrong answers, and %.3f answered", report.Wrong, report.AnsweredShare)
				}
			})
		}
	}
}
