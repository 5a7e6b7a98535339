package mixing_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// twoWinners is a pass in which the mixers of a few routers go by other winners than the rest's, as after a brief cut. The two sides
// mix apart and may each answer for themselves, but a router of the rest can have handed in to the few: it is their guest.
type twoWinners struct {
	rest, few int
	// silent has a second cut begin at the epoch's end, so that no guest hears its mixer's canvass.
	silent bool
	// untold also loses the canvasses that a guest's links send it.
	untold bool
}

func (p twoWinners) ofRest(r *router) bool { return r.index < p.rest }

// play also reports whether there was a guest.
func (p twoWinners) play(seed uint64) (w *world, guest bool) {
	w = newWorld(setting{Seed: seed, Routers: p.rest + p.few, Turn: 2, Latency: 40 * time.Millisecond})
	w.runUntil(end - epoch/7)
	guests := map[*router]bool{}
	w.meddle = func(k packet) []time.Duration {
		if p.untold && guests[k.to] && k.kind() == wire.KindCanvass {
			return nil
		}
		if p.ofRest(k.from) == p.ofRest(k.to) {
			return []time.Duration{0}
		}
		if p.silent && w.now > end {
			return nil
		}
		switch m := wire.Decode(k.payload).(type) {
		case *wire.Canvass:
			if m.Winners[0] ^= 0x100; !p.silent && w.now > end+epoch/200 {
				wire.Encode(m, func(payload []byte) { k.payload = bytes.Clone(payload) })
				w.after(w.Latency/2, k.deliver)
			}
			return nil
		case wire.AmongMixers, *wire.Meet:
			return nil
		case *wire.Reserve:
			if !p.ofRest(k.from) {
				return nil
			}
		case *wire.Receipt:
			guest, guests[k.to] = guest || m.Held, guests[k.to] || m.Held
		}
		return []time.Duration{0}
	}
	w.runUntil(end + epoch/3)
	return w, guest
}

// leftOut looks for an answer of the rest that lacks some of them.
func (p twoWinners) leftOut(t *testing.T) error {
	t.Helper()
	histories := 0
	for seed := range 10 * *seedsPerCase {
		w, guest := p.play(203300 + seed)
		if !guest {
			continue
		}
		histories++
		if slices.ContainsFunc(w.served, func(s serving) bool {
			c := tally.LayoutOf(s.Revision.Questions).Count(s.Totals)
			return p.ofRest(s.by) && c.Served && c.High < float64(p.rest) && c.High > float64(p.rest/2)
		}) {
			return fmt.Errorf("seed %d: a count lacks some of %d routers", w.Seed, p.rest)
		}
	}
	if histories == 0 {
		t.Error("no router handed in to the few")
	}
	return nil
}

func TestARouterThatHandsInToAnotherSideIsNotLeftOutOfItsOwn(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := (twoWinners{rest: 42, few: 10}).leftOut(t); err != nil {
		t.Error(err)
	}
}

func TestARouterWhoseMixerOnAnotherSideFallsSilentIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := (twoWinners{rest: 42, few: 10, silent: true}).leftOut(t); err != nil {
		t.Error(err)
	}
}

// A circle of over 128 is named once, and over each link from one end.
func TestARouterOfALargeSideWhoseMixerOnAnotherFallsSilentIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := (twoWinners{rest: 150, few: 20, silent: true}).leftOut(t); err != nil {
		t.Error(err)
	}
}

// There a guest may be sent only one.
func TestAGuestOfALargeSideThatLosesItsCanvassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := (twoWinners{rest: 150, few: 20, silent: true, untold: true}).leftOut(t); err != nil {
		t.Error(err)
	}
}
