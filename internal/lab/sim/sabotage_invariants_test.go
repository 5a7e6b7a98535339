package sim

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// Each history is one that the invariant exists for. A seed counts only if it is answered, and right, without the sabotage.
func TestBreakingAnInvariantOfSeatsIsConvicted(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	const seeds = 12
	miscounted := []check.Kind{check.KindCoverage, check.KindInconsistent}
	for sabotage, c := range map[Sabotage]struct {
		events string
		want   []check.Kind
	}{
		// Keepers crash while entries come in, each a little later in its window.
		SabotageEarlyAck: {`{"at": 0.977, "do": "kill", "nodes": "leader", "repeat": 5, "every": 0.2515}`, miscounted},
		SabotageLostSeat: {``, miscounted},
		SabotageTwice:    {``, miscounted},
		SabotageShape:    {`{"at": 0.6, "do": "partition", "sides": [0.5, 0.5], "for": 2}`, []check.Kind{check.KindSameSide}},
		// Routers come back within a window, each a little later, so that an entry arrives before its router has learned of the gap.
		SabotageEvidence: {`{"at": 0.61, "do": "partition", "nodes": "70", "for": 0.3}, {"at": 0.62, "do": "partition", "nodes": "71", "for": 0.3},
			{"at": 0.63, "do": "partition", "nodes": "72", "for": 0.3}, {"at": 0.64, "do": "partition", "nodes": "73", "for": 0.3}`, miscounted},
	} {
		t.Run(string(sabotage), func(t *testing.T) {
			t.Parallel()
			f, err := scenario.Parse([]byte(`{"seed": 1, "nodes": 80, "turn": 4, "epochs": 2, "records": {"regions": 2, "uplink": {"dist": "lognormal", "median": 18, "sigma": 1.2}},
				"network": {"delay_ms": 20, "jitter_ms": 40}, "events": [` + c.events + `]}`))
			if err != nil {
				t.Fatal(err)
			}
			for ; f.Seed <= seeds; f.Seed++ {
				broken := playOut(t, seatsWorld(t, f, sabotage, 1))
				if !slices.ContainsFunc(c.want, func(k check.Kind) bool { return broken.WrongByKind[k] > 0 }) {
					continue
				}
				if sound := playOut(t, seatsWorld(t, f, NoSabotage, 1)); sound.Wrong == 0 && sound.AnsweredShare > 0 {
					return
				}
			}
			t.Errorf("no seed was convicted of %v", c.want)
		})
	}
}
