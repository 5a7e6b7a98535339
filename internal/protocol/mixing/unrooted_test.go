package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// One mixer hears only from those that have the token but no round trip to its owner yet, and is then cut off until the mixing is over. A crash calls for a canvass.
func TestAMixerThatMissedMostOfTheMixingNamesNoOtherCircle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h := hardCase{faults: []fault{
			start.plus(-epoch / 100).kill(client | deputy),
			start.drop(anyone, ward, only(wire.KindOffer), epoch/60),
			start.plus(epoch/60).cut(stranger, epoch/12),
		}}.on(seed)
		h.Routers, h.WardLeads = 40, true
		p, named := stage(h), map[wire.Circle]bool{}
		p.runUntil(passStart + time.Millisecond)
		p.meddle = func(k packet) []time.Duration {
			if c, ok := wire.Decode(k.payload).(*wire.Canvass); ok && c.Circle != wire.Strays {
				named[c.Circle] = true
			}
			return p.fate(k)
		}
		if p.runUntil(end + epoch/4); len(named) != 1 {
			t.Errorf("seed %d: %d circles were named, want one", seed, len(named))
		}
	}
}

// Two mixers exchange only with each other until they have converged. Their other executors hold their records.
func TestOpenTwoMixersThatAreBrieflyCutOffTogetherCostNoAnswer(t *testing.T) {
	t.Parallel()
	const two, rest = ward | executor0, anyone &^ (ward | executor0)
	var failure error
	for seed := uint64(0); seed < 20 && failure == nil; seed++ {
		h := hardCase{faults: []fault{
			start.plus(-epoch / 100).kill(client | deputy),
			start.drop(two, rest, exchanges, epoch/17),
			start.drop(rest, two, exchanges, epoch/17),
		}}.on(seed)
		h.Outlier = stranger
		if o := mustBeRight(t, h); o.complete == 0 && o.boundless > 0 {
			failure = fmt.Errorf("seed %d: an infinite term left nobody an answer", seed)
		}
	}
	testenv.KnownBug(t, 1722, failure)
}
