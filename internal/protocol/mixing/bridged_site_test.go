package mixing_test

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The site's records get across, but the three that crashed pass for a part of it.
func TestOpenASiteOfSixDoesNotSilenceAMeshThatHasLostThree(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const gateway, crashed, ids = 34, 3, 6
	w := newWorld(setting{Seed: 47600, Routers: 40, Turn: 1, Latency: 40 * time.Millisecond})
	w.runUntil(end)
	w.meddle = func(k packet) []time.Duration {
		if behind(gateway)(k.from.index, k.to.index) {
			return nil
		}
		return []time.Duration{0}
	}
	for _, r := range w.routers[1 : 1+crashed] {
		r.kill()
	}
	failure := errors.New("it answers no id")
	for id := trialEpoch + 8; id < trialEpoch+8+ids; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil {
			failure = nil
		}
	}
	testenv.KnownBug(t, 1620, failure)
}
