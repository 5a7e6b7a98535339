package mixing_test

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

var (
	exchanges   = only(wire.KindOffer, wire.KindAccept)
	wardUnheard = start.drop(ward, anyone, only(wire.KindCanvass, wire.KindDoubt), epoch)
)

// secluded makes a history in which all mix, and the ward holds the outlier but swaps only with a few, as behind a gateway.
func secluded(seed uint64, routers int, few role, blow ...fault) history {
	h := hardCase{faults: append(slices.Clip(blow), start.drop(ward, anyone&^few, exchanges, epoch), start.drop(anyone&^few, ward, exchanges, epoch))}.on(seed)
	h.Routers, h.Turn, h.Outlier = routers, 1, ward
	return h
}

// meetingOnly lets the ward meet the first few mixers that it asks.
func meetingOnly(few int) func(*router, packet) bool {
	var met []*router
	return func(ward *router, k packet) bool {
		if k.kind() != wire.KindMeet || k.from != ward && k.to != ward {
			return false
		}
		if k.from == ward && len(met) < few && !slices.Contains(met, k.to) {
			met = append(met, k.to)
		}
		return !slices.Contains(met, k.to) && !slices.Contains(met, k.from)
	}
}

func TestAFamilyWithUnderFourExecutorsFails(t *testing.T) {
	testenv.Long(t)
	// A crash at late is no blur any more.
	soon, late := start.plus(6*hop), start.plus(25*hop)
	unheard := []fault{soon.kill(executors), wardUnheard}
	for name, c := range map[string]struct {
		routers, executors int
		blow               []fault
	}{
		"a mixer and its executor at once":     {8, 1, []fault{late.kill(family)}},
		"one after the other":                  {8, 1, []fault{soon.kill(executors), late.kill(ward)}},
		"all but an executor that lags":        {8, 2, []fault{afterCopy.drop(ward, executor1, exchanges|only(wire.KindCopy), long), late.kill(ward | executor0)}},
		"the executor of a mixer that is lost": {8, 1, unheard},
		"both of them":                         {8, 2, unheard},
		"all three":                            {8, 3, unheard},
		"an executor that knows many mixers":   {10, 1, unheard},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seals := 0
			for seed := range 4 * *seedsPerCase {
				h := secluded(seed, c.routers, executors, c.blow...)
				h.Meeting = meetingOnly(c.executors)
				seals += mustBeRight(t, h).seals
			}
			if seals == 0 {
				t.Error("nobody sealed, so no bound was tested")
			}
		})
	}
}

func TestTheOnlyPartnerOfAMixerWithoutExecutorsFails(t *testing.T) {
	t.Parallel()
	seals := 0
	for seed := range 4 * *seedsPerCase {
		h := secluded(seed, 5, stranger, at(ward, wire.KindAccept).plus(2*hop).kill(stranger), wardUnheard)
		h.Meeting = func(ward *router, k packet) bool { return k.from == ward || k.to == ward }
		seals += mustBeRight(t, h).seals
	}
	if seals == 0 {
		t.Error("nobody sealed, so no bound was tested")
	}
}

func TestTheShortWillOfAMixerThatGaveUpCostsNoAnswer(t *testing.T) {
	t.Parallel()
	for seed := range *seedsPerCase {
		h := hardCase{faults: []fault{start.plus(6 * hop).kill(executors)}}.on(seed)
		h.Turn, h.Meeting = 1, meetingOnly(1)
		if mustBeRight(t, h).met(h.Routers)&anAnswer == 0 {
			t.Errorf("seed %d: no answer", seed)
		}
	}
}

// Each executor gets two copies in a pass, and a history lasts into the next.
func TestShortWillsCostACalmPassNoCopy(t *testing.T) {
	t.Parallel()
	h := hardCase{}.on(1)
	h.Routers, h.Turn = 4, 1
	if sent, want := mustBeRight(t, h).sent[wire.KindCopy], 4*h.Routers*(h.Routers-1); sent > want {
		t.Errorf("%d copies were sent, want at most %d", sent, want)
	}
}
