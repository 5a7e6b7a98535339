package sim

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
)

// Router 2 reaches only router 0. It moves after a slot's beats, so only the pass shows its address, and router 0 moves before the next beats.
func TestLinksThatMoveWithinOneSlotMeetAgain(t *testing.T) {
	t.Parallel()
	err := findsAmongThree(t, check.KindCoverage, `"events": [
		{"at": 0, "do": "block_pairs", "nodes": "1-2", "value": 1},
		{"at": 6.005, "do": "change_address", "nodes": 2},
		{"at": 6.075, "do": "change_address", "nodes": 0}]`)
	if err != nil {
		t.Error(err)
	}
}

// NAT keeps all but router 0 from being contacts. The joiner is with those that a cut does not name, so router 0 has two of four.
func TestHalfIsNotTheMeshAmongRoutersBehindNAT(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]string{"the joiner is cut off too": "0-1", "the joiner hides a second that is missing": "1-2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := findsAmongThree(t, check.KindOtherSide, `"lines": {"reply_only_share": 1, "port_per_peer_share": 1, "mapping_s": 30},
				"events": [{"at": 1.85, "do": "partition", "nodes": "`+nodes+`", "for": 2.3}, {"at": 2.4, "do": "join", "nodes": "random:1"}]`)
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// findsAmongThree plays a history up to the first seed with a finding of some kind.
func findsAmongThree(t *testing.T, kind check.Kind, history string) error {
	t.Helper()
	for seed := 1; seed <= 40; seed++ {
		f, err := scenario.Parse(fmt.Appendf(nil, `{"seed": %d, "nodes": 3, "epochs": 8, "records": {"uplink": {"dist": "lognormal", "median": 18}},
			"network": {"delay_ms": 20, "jitter_ms": 40}, %s}`, seed, history))
		if err != nil {
			t.Fatal(err)
		}
		if err := finding(kind)(simulate(t, f, NoSabotage, 1)); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}
