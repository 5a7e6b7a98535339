package labeltest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// This file has all that names the mixers' packets or needs their mechanism. It goes with that engine.

var mixers = &implementation{
	name:     "mixers",
	step:     epoch / 2,
	start:    func(cfg protocol.Config, r *router) protocol.Engine { return protocol.New(cfg, r, r.now) },
	presence: func(kind wire.Kind) bool { return kind == wire.KindBeat },
	result:   func(kind wire.Kind) bool { return kind == wire.KindResult },
	greets: func(payload []byte) bool {
		b, ok := wire.Decode(payload).(*wire.Beat)
		return ok && b.Restart != nil
	},
}

// runFormerRelease takes out of some routers' packets, both ways, what release b1624841 lacks for the label: roll calls, rosters and the new routers in a bequest.
func (w *world) runFormerRelease(routers ...int) {
	w.rewrite = func(from, to int, payload []byte) []byte {
		if slices.Contains(routers, from) || slices.Contains(routers, to) {
			return asFormerRelease(payload)
		}
		return payload
	}
}

func asFormerRelease(payload []byte) []byte {
	message := wire.Decode(payload)
	switch m := message.(type) {
	case *wire.Beat:
		m.Roll = nil
	case *wire.Bequest:
		m.GaveNew, m.GotNew = 0, 0
	case *wire.Offer:
		m.Mixed = 0
	case *wire.Accept:
		m.Mixed = 0
	default:
		return payload
	}
	wire.Encode(message, func(bare []byte) { payload = slices.Clone(bare) })
	return payload
}

// nextResult runs until a result is on its way to a router that has none for its epoch.
func (w *world) nextResult() (packet, *wire.Result) {
	for end := w.now + epoch; w.now < end; w.run(float64(delay/2) / float64(epoch)) {
		for _, p := range w.packets {
			if r, ok := wire.Decode(p.payload).(*wire.Result); ok && int64(w.latest(p.to).Epoch) < r.Memory.Epoch {
				return p, r
			}
		}
	}
	w.Fatal("no result was sent")
	return packet{}, nil
}

func (w *world) latest(i int) *protocol.Result {
	r, _ := w.routers[i].node.Latest(w.now)
	return r
}

func TestABetterAttemptKeepsTheSidesName(t *testing.T) {
	playOn(t, mixers, func(w *world) {
		w.turn = 4
		w.launch(12)
		p, result := w.nextResult()
		deliver := func(payload []byte) { w.routers[p.to].node.Receive(w.now, address(p.from), p.sender, payload) }
		rough := *result
		rough.Side, rough.Circle, rough.Bound[wire.Classes-1] = rough.Side+1, rough.Circle+2, wire.Unbounded
		wire.Encode(&rough, deliver)
		deliver(p.payload)
		name := wire.Hash(uint64(rough.Circle), uint64(rough.Memory.Epoch)) // which routers that got only the first attempt serve
		if served := w.latest(p.to); served.Candidate != result.Side || served.Side != name {
			w.Errorf("it served %+v, and the first attempt was named %d", served, name)
		}
	})
}

func TestAFirstPassWithoutReceiptsLeavesFewMixing(t *testing.T) {
	playOn(t, mixers, func(w *world) {
		w.turn = 8
		for i := range w.routers {
			w.routers[i].loses = func(kind wire.Kind) bool { return kind == wire.KindReceipt }
			w.start(i)
		}
		w.run(1.9) // to the second pass
		mixers := 0
		for i := range w.routers {
			if w.routers[i].node.Role().Mixer {
				mixers++
			}
		}
		if 2*mixers > len(w.routers) {
			w.Errorf("%d of %d routers mix, where one in %d should", mixers, len(w.routers), w.turn)
		}
	})
}

func TestAJoinerWhoseEntryIsLostIsNotMissedInSilence(t *testing.T) {
	for name, lost := range map[string]func(wire.Kind) bool{
		"its hand-ins":          func(k wire.Kind) bool { return k == wire.KindHandIn || k == wire.KindFragment },
		"its reservations, too": func(k wire.Kind) bool { return k == wire.KindHandIn || k == wire.KindFragment || k == wire.KindReserve },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, mixers, func(w *world) {
				w.turn = 4
				w.launch(9)
				w.phase(0.15)
				w.routers[9].loses = lost
				w.start(9)
				w.run(0.8)
				ended := someDay.Add(w.now).Truncate(epoch / 2)
				if r, _ := w.routers[0].node.Latest(w.now); r != nil && r.Epoch.End(epoch).Equal(ended) && r.Joining != 1 {
					w.Errorf("%d are joining", r.Joining)
				}
				w.routers[9].loses = nil
				w.await(0, whole(10))
			})
		})
	}
}

// No result comes after the leap, so any that a copy is sent is from the time before.
func TestACopyIsShownNoResultFromBeforeALeapBack(t *testing.T) {
	playOn(t, mixers, func(w *world) {
		w.growPastImage()
		results := 0
		for i := range 17 {
			w.routers[i].loses = func(kind wire.Kind) bool {
				if kind == wire.KindResult {
					results++
				}
				return w.allButPresence(kind)
			}
		}
		w.ahead = -10 * epoch
		w.run(4)
		results = 0
		w.start(span(10, 16)...)
		if w.run(2); results > 0 {
			t.Errorf("%d results were sent", results)
		}
	})
}

func TestNewRoutersThatAnHeirOverlooksMakeUpNoHalf(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for moment := range 5 {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			playOn(t, mixers, func(w *world) {
				w.rewrite = func(_, _ int, payload []byte) []byte {
					if wire.Kind(payload[0]) == wire.KindBequest {
						return asFormerRelease(payload)
					}
					return payload
				}
				w.wipeSeven()
				w.crashInMidPass(moment, 4, 3)
				for range 10 {
					if w.run(0.1); !w.routers[0].node.Saved().Memory.Minority() {
						w.Fatalf("five of twelve are no minority: %+v", w.routers[0].node.Saved().Memory)
					}
				}
			})
		})
	}
}

func TestRetriedPassesBesideTheFormerReleaseCountNoNewRouterAsOld(t *testing.T) {
	testenv.Long(t)
	playOn(t, mixers, func(w *world) {
		w.runFormerRelease(0, 1, 12, 13, 14, 15)
		w.wipeSeven()
		for trial := range 40 { // about one in three showed it
			w.crashInMidPass(trial%4, 4, 3)
			w.run(0.45)
			if m := w.routers[0].node.Saved().Memory; m.Count-m.Newcomers > 5 {
				w.Fatalf("five are left of twelve, and the side has %d", m.Count-m.Newcomers)
			}
			w.start(3, 4)
			w.run(2)
			w.phase(0)
		}
		w.start(5)
		w.await(0, whole(13))
	})
}

func TestAWordAmidRefusalsCoversNoSilentContactBehindRoutersThatTakeNoPart(t *testing.T) {
	playOn(t, mixers, func(w *world) {
		w.runFormerRelease(0, 2, 3)
		w.hideHalf(8, (*world).acceptAfterRoll)
		w.await(0, shortOf(8))
		w.mustAccept(1)
		w.await(0, whole(4))
	})
}

// bootAsOf600 has sixteen routers boot with the memory of 600, so that they call the roll as a large side does. Four stay off, and four cannot reach router 1.
func (w *world) bootAsOf600() {
	w.launch(16)
	w.crash(span(0, 15)...)
	for i := range 16 {
		r := &w.routers[i]
		r.disk, r.loses = bytes.Replace(r.disk, []byte(`"count":16`), []byte(`"count":600`), 1), w.allButPresence
		if i >= 8 {
			r.shuns = []int{1}
		}
	}
	w.start(span(0, 11)...)
	w.run(4)
}

func TestOnALargeSideAWordCoversOnlyContactsThatNoRouterReaches(t *testing.T) {
	playOn(t, mixers, func(w *world) {
		w.bootAsOf600()
		if word := w.acceptAfterRoll(1); word.Count != 596 {
			w.Errorf("the word leaves %d of 600, and four are missing", word.Count)
		}
	})
}

func TestOnALargeSideAWordWaitsIfALinkTakesNoPart(t *testing.T) {
	playOn(t, mixers, func(w *world) {
		w.runFormerRelease(append(span(2, 7), 0)...)
		w.bootAsOf600()
		if word := w.acceptAfterRoll(1); word.Count != 0 {
			w.Errorf("the word leaves %d of 600, and four are missing", word.Count)
		}
	})
}

func TestAWordCoversLostRoutersThatItsDiskNeverKnewThoughNoPeerTakesPart(t *testing.T) {
	playOn(t, mixers, func(w *world) {
		w.runFormerRelease(1)
		w.growUnseen()
		w.start(span(0, 3)...)
		w.run(0.5)
		w.mustAccept(1)
		w.knownBug(2284, 0, whole(4))
	})
}

func TestOnSeatsAMeshKeepsTheLabelThatMixersLeftOnItsDisks(t *testing.T) {
	playOn(t, mixers, func(w *world) {
		w.launch(10)
		w.crash(7, 8, 9)
		w.await(0, shortOf(10))
		for _, w.engine = range []*implementation{seats, mixers} {
			w.crash(span(0, 6)...)
			w.run(1)
			w.start(span(0, 6)...)
			w.await(0, shortOf(10))
		}
	})
}
