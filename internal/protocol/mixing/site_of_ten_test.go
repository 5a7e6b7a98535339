package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// Each router of the site keeps one path to the rest. One run shows two bugs, since a mesh of this size is slow to play.
func TestOpenASiteOfTenCostsAThousandNothing(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const routers, rest, ids = 1000, 990, 5
	w := newWorld(setting{Seed: 49302, Routers: routers, Latency: 40 * time.Millisecond})
	w.runUntil(end)
	w.meddle = leavePaths(rest, routers-rest)
	var short, silent error
	for id := trialEpoch + 1; id <= trialEpoch+ids; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil {
			if count := tally.LayoutOf(r.Revision.Questions).Count(r.Totals); count.High < rest {
				short = fmt.Errorf("at most %v are served for %d", count.High, rest)
			}
		} else if id > trialEpoch+2 {
			silent = fmt.Errorf("id %d is refused", id-trialEpoch)
		}
	}
	t.Run("count", func(t *testing.T) {
		t.Parallel()
		testenv.KnownBug(t, 1640, short)
	})
	t.Run("answers", func(t *testing.T) {
		t.Parallel()
		testenv.KnownBug(t, 1641, silent)
	})
}
