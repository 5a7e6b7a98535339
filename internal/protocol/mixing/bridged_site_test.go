package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// leavePaths cuts the routers from the gateway on off, but for so many paths, no two of which share an end.
func leavePaths(gateway, paths int) func(packet) []time.Duration {
	return func(k packet) []time.Duration {
		inner, outer := gateway-1-min(k.from.index, k.to.index), max(k.from.index, k.to.index)-gateway
		if inner >= 0 && outer >= 0 && (inner != outer || outer >= paths) {
			return nil
		}
		return []time.Duration{0}
	}
}

// answersBesideASite leaves the last of 40 routers a few paths to the rest, of whom some crash. The site's records get across, so those must not pass for a part of it.
func answersBesideASite(t *testing.T, seed uint64, site, paths, crashed int) {
	t.Helper()
	testenv.Long(t)
	const routers, ids = 40, 6
	w, gateway := newWorld(setting{Seed: seed, Routers: routers, Turn: 1, Latency: 40 * time.Millisecond}), routers-site
	w.runUntil(end)
	w.meddle = leavePaths(gateway, paths)
	for _, r := range w.routers[1 : 1+crashed] {
		r.kill()
	}
	for id := trialEpoch + 8; id < trialEpoch+8+ids; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r == nil {
			t.Errorf("id %d is refused", id-trialEpoch)
		} else if count := tally.LayoutOf(r.Revision.Questions).Count(r.Totals); count.High < float64(routers-crashed) {
			t.Errorf("id %d counts %v", id-trialEpoch, count.High)
		}
	}
}

func TestASiteOfSixDoesNotSilenceAMeshThatHasLostThree(t *testing.T) {
	t.Parallel()
	answersBesideASite(t, 47600, 6, 1, 3)
}

func TestASiteWithTwoPathsDoesNotSilenceAMeshThatHasLostFive(t *testing.T) {
	t.Parallel()
	answersBesideASite(t, 49000, 8, 2, 5)
}
