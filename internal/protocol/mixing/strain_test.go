package mixing_test

import (
	"reflect"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// The ward is let in late, which is strain. It then books its partner's offers, while nothing that would tell the partner gets through.
func TestLostRepliesDoNotDrainTheStrainOfAPair(t *testing.T) {
	t.Parallel()
	pairs := 0
	for seed := range 4 * *seedsPerCase {
		h := hardCase{faults: []fault{start.drop(executor0, ward, only(wire.KindCopied), 6*hop), start.plus(5*hop).drop(ward, executor0, exchanges, 8*hop)}}.on(seed)
		h.Routers, h.Turn = 3, 1
		if len(stage(h).having(executors)) != 1 {
			continue
		}
		pairs++
		if o := mustBeRight(t, h); len(o.candidates) > 0 {
			t.Errorf("seed %d: a candidate was issued, though half of the mixers were strained", seed)
		}
	}
	if pairs == 0 {
		t.Error("no pass had just two mixers")
	}
}

// The ward is strained alike, and its first replies to offers are lost. Its partners get them when they ask again.
func TestLostRepliesDoNotDrainTheStrainOfSeveralMixers(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *seedsPerCase {
		h := hardCase{faults: []fault{start.drop(executors, ward, only(wire.KindCopied), 6*hop), start.plus(5*hop).drop(ward, anyone, exchanges, 4*hop)}}.on(seed)
		h.Routers, h.Turn = 6, 1
		p, all := stage(h), 0.0
		p.runUntil(passStart + 30*hop)
		for _, r := range p.routers {
			if m := r.mixer(); m != nil {
				all += reflect.ValueOf(m).Elem().FieldByName("strain").Float()
			}
		}
		if all < 0.95 {
			t.Errorf("seed %d: %.2f of the ward's strain is left", seed, all)
		}
	}
}
