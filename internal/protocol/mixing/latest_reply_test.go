package mixing_test

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

func TestOpenARouterWhoseRepliesComeAfterTheLatestDoesNotAnswerForItself(t *testing.T) {
	t.Parallel()
	const epochs = protocol.LatestReply + 2
	w := newWorld(setting{Routers: 5, Latency: 10 * time.Millisecond})
	w.runUntil(end)
	slow, replies := w.routers[4], 0
	w.meddle = func(p packet) []time.Duration {
		if p.to != slow {
			return []time.Duration{0}
		}
		if p.kind() == wire.KindWelcome {
			w.after(epochs*epoch, func() {
				replies++
				slow.call(func() { slow.node.ReceiveLate(w.now, p.sentFrom, p.payload) })
			})
		}
		return nil
	}
	const id = trialEpoch + 2*epochs + 4
	if w.countAt(id); replies == 0 {
		t.Fatal("no reply has come")
	}
	var failure error
	if r, _, _ := slow.node.ResultFor(w.now, id); r != nil && tally.LayoutOf(r.Revision.Questions).Count(r.Totals).High < 2 {
		failure = errors.New("it counts only itself")
	}
	testenv.KnownBug(t, 2302, failure)
}
