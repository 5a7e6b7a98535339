package mixing_test

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

// A router falls silent once its last word is noted, so that must outlast the mixer.
func TestALastWordIsCopiedThoughAnEarlyDoubtCameBefore(t *testing.T) {
	t.Parallel()
	h := hardCase{}.on(0)
	h.Routers, h.Turn, h.Loss = 48, 4, 0
	p := stage(h)
	p.runUntil(passStart + hop)
	mixer, doubter := p.with(ward)[0], p.with(client)[0]
	for i, step := range []struct {
		early  bool
		copies int
	}{{true, 0}, {false, wire.MaxExecutors}, {false, 0}, {true, 0}} {
		before := p.sent[wire.KindDoubt]
		mixer.mixer().Receive(wire.Peer{ID: doubter.id(), Addr: wire.AddressOf(doubter.addr())}, &wire.Doubt{
			Epoch: wire.Epoch(trialEpoch % (1 << 16)), Revision: uint32(questions().Digest), Early: step.early, Relayed: true,
			Record: wire.Record{Name: doubter.id(), Entry: tally.LayoutOf(questions().Questions).Entry(doubter.record(), trialEpoch.End(epoch))},
		})
		if copies := p.sent[wire.KindDoubt] - before; copies != step.copies {
			t.Errorf("doubt %d went to %d executors, want %d", i, copies, step.copies)
		}
	}
}
