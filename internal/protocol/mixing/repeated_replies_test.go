package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

// Every reply, or every probe, comes again when no envelope binds it, unless the cut is in its way by then.
func TestPacketsThatComeTwiceCostAMinorityNoAnswer(t *testing.T) {
	const routers, rest, fourth = 8, 5, trialEpoch + 6
	for _, kind := range []wire.Kind{wire.KindWelcome, wire.KindProbe} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			w, cut := newWorld(setting{Routers: routers, Latency: 10 * time.Millisecond}), false
			stopped := func(p packet) bool { return cut && (p.from.index < rest) != (p.to.index < rest) }
			w.meddle = func(p packet) []time.Duration {
				if stopped(p) {
					return nil
				}
				if p.kind() == kind {
					w.after(epoch*7/4, func() {
						if !stopped(p) {
							p.to.call(func() { p.to.node.ReceiveUnbound(w.now, p.sentFrom, p.from.id(), p.payload) })
						}
					})
				}
				return []time.Duration{0}
			}
			w.runUntil(end + epoch*6/5)
			cut = true
			for id := fourth; id < fourth+3; id++ {
				w.countAt(id)
				r, refusal, _ := w.routers[rest].node.ResultFor(w.now, id)
				if r == nil || tally.LayoutOf(r.Revision.Questions).Count(r.Totals).High != routers-rest {
					t.Errorf("the minority does not count itself %d ids after its fourth: %v", id-fourth, refusal.Reason)
				}
			}
		})
	}
}
