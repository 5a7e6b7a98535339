package mixing_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// movedHome is a pass in which two homes mix apart, so that only the canvass can stop it. A router of the second hands in to a mixer
// of the first, and is the only way for a canvass into that home. The first then gets a new address, and what goes to the old one is lost.
type movedHome struct {
	size int
	// The address changes once that mixer has sent that router such a packet.
	after wire.Kind
	// shut has the two lose touch instead, as if the router had moved and the mixer were behind NAT. The router's links still work.
	shut bool
}

func (h movedHome) first(r *router) bool { return r.index < h.size }

// play also reports whether the history came about: the home moved, and such a router heard of the second circle.
func (h movedHome) play(seed uint64) (w *world, happened bool) {
	moved, guests, informed := false, map[*router]bool{}, map[*router]bool{}
	w = newWorld(setting{Seed: seed, Routers: 2 * h.size, Turn: 2, Latency: 40 * time.Millisecond})
	w.runUntil(end - epoch/7)
	addressOf := func(r, seenBy *router) netip.AddrPort {
		if moved && !h.shut && h.first(r) && !h.first(seenBy) {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 2}), r.addr().Port())
		}
		return r.addr()
	}
	w.source = func(k packet) netip.AddrPort { return addressOf(k.from, k.to) }
	w.meddle = func(k packet) []time.Duration {
		canvass, _ := wire.Decode(k.payload).(*wire.Canvass)
		if h.first(k.from) == h.first(k.to) {
			informed[k.to] = informed[k.to] || canvass != nil && canvass.Leg == wire.ToLink && !guests[k.from]
			return []time.Duration{0}
		}
		lost := k.sentTo != addressOf(k.to, k.from)
		switch m := wire.Decode(k.payload).(type) {
		case *wire.Canvass:
			if h.shut {
				lost = moved && (m.Leg != wire.ToLink || h.first(k.to) && !guests[k.from])
			} else {
				lost = lost || moved && m.Leg == wire.ToLink && h.first(k.to)
			}
		case wire.AmongMixers, *wire.Meet:
			lost = true
		}
		if lost {
			return nil
		}
		if k.kind() == h.after && h.first(k.from) && w.now > passStart && (canvass == nil || canvass.Leg == wire.ToRouter) {
			moved, guests[k.to] = true, true
		}
		return []time.Duration{0}
	}
	w.runUntil(end + epoch/3)
	return w, slices.ContainsFunc(w.routers, func(r *router) bool { return guests[r] && informed[r] })
}

func TestAMixerThatGetsANewAddressInAPassHearsOfTheOtherCircle(t *testing.T) {
	testenv.Long(t)
	for name, h := range map[string]movedHome{
		"after its receipt":       {size: 6, after: wire.KindReceipt},
		"after its first canvass": {size: 6, after: wire.KindCanvass},
		"by way of a link":        {size: 6, after: wire.KindReceipt, shut: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var all error
			moves := 0
			for seed := range 20 * *seedsPerCase {
				if w, happened := h.play(203200 + seed); happened {
					all, moves = errors.Join(all, w.wrongCount()), moves+1
				}
			}
			if t.Logf("%d moves", moves); all != nil || moves == 0 {
				t.Errorf("%d moves: %v", moves, all)
			}
		})
	}
}
