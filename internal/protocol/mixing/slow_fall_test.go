package mixing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/testenv"
)

// Half of the routers crash as a few more turn slow. Their old count stands for eight ids, and then they have none.
// The ids that they cost at first are the open part of bug 3161.
func TestAFewSlowRoutersDoNotSilenceASideForGood(t *testing.T) {
	testenv.Long(t)
	const grace, ids = 20, 40
	for seed, c := range []struct {
		routers, slow int
		hold          time.Duration
	}{{8, 1, epoch * 11 / 10}, {8, 1, 2 * epoch}, {12, 1, epoch * 3 / 2}, {12, 2, 2 * epoch}, {20, 3, 2 * epoch}, {20, 1, 3 * epoch}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w, rest := newWorld(setting{Seed: uint64(seed), Routers: c.routers, Latency: 10 * time.Millisecond}), c.routers-c.slow
			w.runUntil(end)
			w.countAt(trialEpoch + 2)
			w.slowUplink(rest, c.hold, false)
			left := rest - c.routers/2
			for _, r := range w.routers[left:rest] {
				r.kill()
			}
			answers := ""
			for id := range meshtime.EpochID(ids) {
				if w.countAt(trialEpoch+3+id) >= float64(left) {
					answers += "+"
				} else {
					answers += "-"
				}
			}
			t.Log(answers)
			if strings.Contains(answers[grace:], "-") {
				t.Errorf("the side refuses after its first %d ids", grace)
			}
		})
	}
}
