package seat

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
)

func overlayTo(r *router) overlay.Route { return overlay.Direct(r.peer) }

// waitBeyond has a keeper wait for the seat beyond bit 0, for at most a time. It returns when the keeper took that over, if it did.
func waitBeyond(seed uint64, limit time.Duration, lost func(p packet, random *rand.Rand) bool) (took time.Duration, tookOver bool) {
	const high, tick = 1 << 63, 20 * time.Millisecond
	b, random := newHarness(wire.ID(4*seed+1), 2, 3, high|1, high|2, high|3), rand.New(rand.NewPCG(seed, 0))
	b.seat(b.config("\x00", 0, 1, 2))
	b.seat(b.config("\x00", 3, 4, 5))
	keeper := b.routers[0]
	for _, r := range b.routers[1:] {
		keeper.Note(r.peer)
		keeper.net.Learn(wire.Contact{Addr: r.peer.Addr})
	}
	for ; took < limit && len(keeper.dropped) == 0; took += tick {
		keeper.Repair(Stuck{Pass: firstPass, Bits: wire.Bit(0)})
		b.wait(tick)
		for range len(b.packets) {
			if p := b.take(0); !lost(p, random) {
				p.deliver()
			}
		}
	}
	return took, len(keeper.dropped) > 0
}

func beyond(p packet) bool { return p.to.peer.ID&wire.Bit(0) != 0 }

func TestASeatTakesOverADeadOneWithinAPass(t *testing.T) {
	for seed := range uint64(20) {
		if took, tookOver := waitBeyond(seed, schedule.Period, func(p packet, _ *rand.Rand) bool { return beyond(p) }); !tookOver {
			t.Errorf("seed %d: nothing was taken over in %v", seed, took)
		}
	}
}

func TestNoLossMakesALivingSeatSeemDead(t *testing.T) {
	for _, loss := range []float64{0, 0.3, 0.6, 0.75, 0.9, 1} {
		for seed := range uint64(20) {
			if took, tookOver := waitBeyond(seed, schedule.Part(2), func(_ packet, random *rand.Rand) bool { return random.Float64() < loss }); tookOver {
				t.Errorf("loss %v, seed %d: a living seat was taken over after %v", loss, seed, took)
			}
		}
	}
}

func TestOfTwoSeatsForOneRouterOnlyOneResigns(t *testing.T) {
	for name, c := range map[string]struct {
		oldIsStranded bool
		resigns       int
	}{"the claim gives way": {false, 2}, "the old line gives way if it cannot act": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			b := newHarness(1, 2, 3)
			b.seat(b.config("", 0, 1, 2))
			b.routers[2].claim("")
			b.routers[0].office.repair.stranded = c.oldIsStranded
			b.routers[0].find(overlayTo(b.routers[2]), 1)
			b.routers[2].find(overlayTo(b.routers[0]), 3)
			for sent := 0; len(b.packets) > 0; sent++ {
				if p := b.take(0); p.to != b.routers[1] {
					p.deliver()
				}
				if sent > 50 {
					t.Fatal("the two go on and on")
				}
			}
			loser, winner := b.routers[c.resigns], b.routers[2-c.resigns]
			if winner.resigned || !loser.resigned || loser.Home.Current.Tag() != winner.Home.Current.Tag() {
				t.Errorf("the winner has %v, and the loser %v", winner.Home.Current, loser.Home.Current)
			}
		})
	}
}
