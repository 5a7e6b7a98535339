package mixing_test

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// Two executors are left, and hold every record. They are too few to choose an heir, so the mixer's lines stay open.
func TestOpenAMixerFailsWithTwoExecutorsAndThePassAnswers(t *testing.T) {
	t.Parallel()
	h := amongMany(0, start.plus(12*hop).kill(ward), at(anyone, wire.KindCandidate).kill(executor2|executor3))
	h.Excess = 1
	var failure error
	if o := mustBeRight(t, h); o.met(h.Routers)&anAnswer == 0 {
		failure = fmt.Errorf("%d of %d routers have an answer", o.complete, h.Routers)
	}
	testenv.KnownBug(t, 2801, failure)
}

// The same two must not inherit, since the other three may be up and in the seal.
func TestTwoExecutorsThatLoseTheRestOfTheirFamilyInheritNothing(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const two, three = executor0 | executor1, ward | executor2 | executor3
	for seed := range *seedsPerCase {
		when := start.plus(12 * hop)
		if o := mustBeRight(t, amongMany(seed, when.drop(two, three, everything, long), when.drop(three, two, everything, long))); o.heirs > 0 {
			t.Errorf("seed %d: %d heirs of a mixer that is in the seal", seed, o.heirs)
		}
	}
}
