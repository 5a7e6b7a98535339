package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// Nine routers reach each other promptly, and their shared downlink holds all else. Replies reach them, so they are on a poor line and no side of their own.
func TestASiteBehindASlowDownlinkDoesNotAnswerForItself(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const routers, rest, ids = 30, 21, 14
	for seed, hold := range []time.Duration{epoch / 5, epoch * 36 / 100, epoch * 3 / 4} {
		w := newWorld(setting{Seed: uint64(seed), Routers: routers, Latency: 10 * time.Millisecond})
		w.runUntil(end + epoch/5)
		w.meddle = func(p packet) []time.Duration {
			if p.from.index < rest && p.to.index >= rest {
				return []time.Duration{hold}
			}
			return []time.Duration{0}
		}
		answered := false
		for id := trialEpoch + 1; id <= trialEpoch+ids; id++ {
			answered = w.countAt(id) >= rest || answered
			for _, r := range w.routers[rest:] {
				if s, _, _ := r.node.ResultFor(w.now, id); s != nil && tally.LayoutOf(s.Revision.Questions).Count(s.Totals).High < rest {
					t.Errorf("with a hold of %v, %v answers for the site at id %d", hold, r, id-trialEpoch)
					break
				}
			}
		}
		if !answered {
			t.Errorf("with a hold of %v, the rest never answer", hold)
		}
	}
}
