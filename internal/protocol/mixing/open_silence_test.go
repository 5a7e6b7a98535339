package mixing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// The router takes nothing for proof and goes on doubting, but a seal does not wait for one that it has not heard.
// A line that is in no blur loses the same packets by chance, but too seldom for a quick test.
func TestOpenARouterWhoseFirstDoubtsAreLostByChanceIsNotLeftOut(t *testing.T) {
	t.Parallel()
	w := newWorld(setting{Routers: 100, Turn: 4, Latency: 20 * time.Millisecond})
	w.runUntil(end - epoch/5)
	unlucky := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return r.mixer() == nil })]
	w.meddle = func(p packet) []time.Duration {
		if kind := p.kind(); p.from == unlucky && (kind == wire.KindHandIn || kind == wire.KindDoubt) && w.now < end+epoch/6 {
			return nil
		}
		return []time.Duration{0}
	}
	w.runUntil(end + epoch/2 - time.Second)
	var failure error
	for _, s := range w.served {
		if count := tally.LayoutOf(s.Revision.Questions).Count(s.Totals); count.High < float64(w.Routers) {
			failure = fmt.Errorf("%v counts %v of %d", s.by, count, w.Routers)
		}
	}
	testenv.KnownBug(t, 1, failure)
}
