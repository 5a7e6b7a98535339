package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

// No envelope binds a packet so late. The site may answer for itself only until the first replies come.
func TestRoutersWhoseRepliesTakeEpochsDoNotAnswerForThemselves(t *testing.T) {
	const routers, ids = 12, 30
	for _, c := range []struct{ site, epochs int }{{1, 2}, {1, 7}, {3, 2}, {3, 4}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w, rest := newWorld(setting{Seed: uint64(c.epochs), Routers: routers, Latency: 10 * time.Millisecond}), routers-c.site
			w.runUntil(end)
			w.meddle = func(p packet) []time.Duration {
				if p.from.index >= rest || p.to.index < rest {
					return []time.Duration{0}
				}
				if p.kind() == wire.KindWelcome {
					w.after(time.Duration(c.epochs)*epoch, func() { p.to.call(func() { p.to.node.ReceiveLate(w.now, p.sentFrom, p.payload) }) })
				}
				return nil
			}
			for id := trialEpoch + meshtime.EpochID(2*c.epochs+1); id <= trialEpoch+ids; id++ {
				if count := w.countAt(id); count < float64(rest) {
					t.Errorf("the rest count %v at id %d", count, id-trialEpoch)
				}
				for _, r := range w.routers[rest:] {
					if s, _, _ := r.node.ResultFor(w.now, id); s != nil && tally.LayoutOf(s.Revision.Questions).Count(s.Totals).High < float64(rest) {
						t.Errorf("%v answers for its site at id %d", r, id-trialEpoch)
					}
				}
			}
		})
	}
}
