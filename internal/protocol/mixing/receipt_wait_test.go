package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// firstReceipt is the client's, when two executors answer the first copy and then get no other for a while.
func firstReceipt(seed uint64, lostFor time.Duration) (first *wire.Receipt) {
	h := hardCase{faults: []fault{at(executor0, wire.KindCopied).drop(ward, executor0|executor1, only(wire.KindCopy), lostFor)}}.on(seed)
	h.Routers, h.Turn, h.Loss = 48, 4, 0
	p := stage(h)
	p.runUntil(passStart)
	p.meddle = func(k packet) []time.Duration {
		if m, ok := wire.Decode(k.payload).(*wire.Receipt); ok && m.Held && first == nil && k.from == p.with(ward)[0] && k.to == p.with(client)[0] {
			first = m
		}
		return p.fate(k)
	}
	p.runUntil(passStart + epoch/15) // the router's last word
	return first
}

func TestAMixerRepeatsLostCopiesBeforeItStartsAVigil(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if m := firstReceipt(seed, 3*hop); m == nil || m.Lagging != 0 {
			t.Errorf("seed %d: after a short loss the receipt is %+v, want one for all executors", seed, m)
		}
		if m := firstReceipt(seed, epoch); m == nil || m.Lagging == 0 {
			t.Errorf("seed %d: amid a lasting loss the receipt is %+v, want one that starts a vigil", seed, m)
		}
	}
}
