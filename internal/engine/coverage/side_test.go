package coverage_test

import (
	"testing"

	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
)

// settledApart is another ring that has long been calm, and has just ended the same pass.
func (h *history) settledApart(shape, routers uint32) wire.Ring {
	first := h.ring.Pass - 2*epoch
	other := history{ring: ring.Next(schedule, wire.Ring{}, ring.Census{Pass: first, Current: first, Routers: routers, Shape: shape})}
	other.miss(2*epoch, calm)
	return other.ring
}

// move takes the router to another ring for some passes.
func (h *history) move(to wire.Ring, passes int) {
	h.ring = to
	h.log.Moved()
	h.attend(passes, calm)
}

func (h *history) part() wire.Return { return h.log.Return(schedule, h.ring.Pass+1) }

func (h *history) gathered(routers uint32) bool {
	return h.log.Gathered(schedule, h.ring.Pass+1, routers)
}

func TestARouterThatComesFromASideIsInThatSidesAnswerForAnEpoch(t *testing.T) {
	h := counted()
	want := wire.Return{Side: uint16(h.ring.Name), Standing: wire.In, Left: h.ring.Pass - 1}
	if h.part() != (wire.Return{}) || h.gathered(100) {
		t.Errorf("before it has left, it has %+v", h.part())
	}
	if h.move(h.settledApart(8, 1000), 1); h.gathered(100) {
		t.Error("the side has had no time to come")
	}
	h.attend(1, calm)
	for pass := 3; pass < epoch-1; pass++ {
		if h.standing() != wire.Out || h.part() != want || !h.gathered(100) {
			t.Errorf("in pass %d it has standing %d and %+v, and gathered is %v", pass, h.standing(), h.part(), h.gathered(100))
		}
		h.attend(1, calm)
	}
	if h.gathered(100) {
		t.Error("the side answers for an epoch that began after its last pass")
	}
	if h.attend(epoch, calm); h.standing() != wire.In || h.part() != (wire.Return{}) {
		t.Errorf("in the end it has standing %d and %+v", h.standing(), h.part())
	}
}

func TestASideIsNotGatheredIfSomeAreMissingOrHadLeftItEarlier(t *testing.T) {
	for _, c := range []struct{ size, came uint32 }{{10, 9}, {10, 11}, {49, 48}, {100, 97}, {100, 103}} {
		h := counted()
		h.move(h.settledApart(8, c.size), 3*epoch)
		if h.move(h.settledApart(9, 1000), 3); !h.gathered(c.size) || h.gathered(c.came) {
			t.Errorf("of %d, gathered is %v with all and %v with %d", c.size, h.gathered(c.size), h.gathered(c.came), c.came)
		}
	}
}

func TestARouterThatWasAwayFromItsSideIsNoSurerThereForComingBack(t *testing.T) {
	for name, c := range map[string]struct {
		away func(*history)
		want wire.Standing
		// later is how many more passes of its side it has then heard of.
		later wire.Pass
	}{
		"it was out":                {func(h *history) { h.miss(6, calm); h.attend(1, calm) }, wire.Out, 7},
		"it came long after a pass": {func(h *history) { h.miss(4, calm) }, wire.InDoubt, 0},
	} {
		h := counted()
		want := wire.Return{Side: uint16(h.ring.Name), Standing: c.want, Left: h.ring.Pass - 1 + c.later}
		c.away(h)
		if h.move(h.settledApart(8, 1000), 2); h.part() != want {
			t.Errorf("%s: it has %+v, want %+v", name, h.part(), want)
		}
	}
}

func TestARouterThatHopsThroughAThirdRingStaysWithItsOwnSide(t *testing.T) {
	h := counted()
	own := uint16(h.ring.Name)
	h.move(h.settledApart(8, 200), 1)
	h.move(h.settledApart(9, 1000), 2)
	// A doubt keeps it within the answer's bounds.
	if part := h.part(); part.Side != own || part.Standing != wire.InDoubt {
		t.Errorf("it has %+v, and its side is %d", part, own)
	}
}

func TestARouterThatIsSoonBackInItsOwnRingIsStillIn(t *testing.T) {
	h := counted()
	own := *h
	own.miss(1, calm)
	h.move(h.settledApart(8, 1000), 1)
	if h.move(own.ring, 1); h.standing() != wire.In || h.judged() != wire.In || h.part() != (wire.Return{}) {
		t.Errorf("it has standing %d, is judged %d, and has %+v", h.standing(), h.judged(), h.part())
	}
}
