package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// The other five of its site pause just before each epoch's end, so only they are in a blur.
func TestTheGatewayOfAStalledSiteIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const gateway, ids = 14, 3
	for _, seed := range []uint64{43127, 43146, 43333, 43466, 43469} {
		w := newWorld(setting{Seed: seed, Routers: 20, Turn: 4, Latency: 40 * time.Millisecond, Loss: 0.02})
		w.runUntil(end + time.Duration(seed%16)*epoch/32)
		w.meddle = leavePaths(gateway, 1)
		for k := range ids {
			if at := end + time.Duration(k+1)*epoch/2 - epoch/20; at > w.now {
				w.after(at-w.now, func() {
					for _, r := range w.routers[gateway+1:] {
						r.pause(epoch / 45)
					}
				})
			}
		}
		for id := trialEpoch + 1; id <= trialEpoch+ids; id++ {
			w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
			if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil && tally.LayoutOf(r.Revision.Questions).Count(r.Totals).High <= gateway {
				t.Errorf("seed %d leaves it out of id %d", seed, id-trialEpoch)
			}
		}
	}
}
