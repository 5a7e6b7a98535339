package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
)

// cut parts some routers from the rest.
func (b *bench) cut(side []*router) {
	b.alter = func(from, to *router, payload []byte) []byte {
		if slices.Contains(side, from) != slices.Contains(side, to) {
			return nil
		}
		return payload
	}
}

// ended is the newest id that has.
func (b *bench) ended() protocol.EpochID { return schedule.EndedBy(origin.Add(b.now)) }

// cutOffEight runs until the last eight routers have long answered for themselves, and returns them and their answer.
func (b *bench) cutOffEight() ([]*router, *protocol.Result) {
	b.Helper()
	side := b.routers[len(b.routers)-8:]
	b.cut(side)
	b.run(3 * epoch)
	apart, refusal := side[0].Latest(b.now)
	if apart == nil || !apart.Partition {
		b.Fatalf("in the cut they serve %+v: %v", apart, refusal.Reason)
	}
	for _, r := range b.routers {
		r.served = nil
	}
	return side, apart
}

func TestAHealedMinorityGoesOnAnsweringForItsSide(t *testing.T) {
	for _, turn := range []int{0, 1} {
		t.Run(fmt.Sprint("turn ", turn), func(t *testing.T) {
			b := newBenchOfTurn(t, 30, turn)
			side, apart := b.cutOffEight()
			healed, steps := b.ended(), protocol.EpochID(schedule.Steps())
			b.alter = nil
			b.run(2 * epoch)
			b.expect("afterwards", 0, 30)
			for i, r := range side {
				last := apart.Epoch
				for _, result := range r.served {
					if lost := result.Epoch - last - 1; lost > steps/2 {
						t.Errorf("router %d has lost %d ids before %d", i, lost, result.Epoch-healed)
					}
					last = result.Epoch
					sure, doubted, _ := result.Totals.Routers()
					own := sure == 8 && doubted == 0 && result.Partition && result.Side == apart.Side && result.Since == apart.Since && result.UsualCount == apart.UsualCount
					if whole := sure+doubted == 30 && last >= healed+steps; !own && !whole || result.Uncovered {
						t.Errorf("for id %d, router %d counts %d and doubts %d in %+v", last-healed, i, sure, doubted, result)
					}
				}
			}
			for i, r := range b.routers[:22] {
				if slices.ContainsFunc(r.served, func(result *protocol.Result) bool { return result.Side == apart.Side }) {
					t.Errorf("router %d of the larger side has served the smaller's answer", i)
				}
			}
		})
	}
}

// Nothing tells the seven whether the eighth has failed, or is still on its way.
func TestAHealedMinorityRefusesWhileOneOfItIsMissing(t *testing.T) {
	b := newBench(t, 30)
	side, apart := b.cutOffEight()
	b.cut(side[7:])
	b.run(epoch / 8)
	from := b.ended() + 2
	b.run(2 * epoch)
	for i, r := range side[:7] {
		for _, result := range r.served {
			if result.Epoch >= from && result.Side == apart.Side {
				t.Errorf("router %d serves id %d of a side that is not complete", i, result.Epoch-from)
			}
		}
		if result, _ := r.Latest(b.now); result == nil || result.Side == apart.Side {
			t.Errorf("in the end router %d serves %+v", i, result)
		}
	}
}

func TestAHealedMinorityCountsNoRouterThatHadLeftItEarlier(t *testing.T) {
	b := newBench(t, 140)
	side := b.routers[80:]
	b.cut(side)
	b.run(3 * epoch)
	b.cut(side[1:])
	b.run(epoch * 6 / 10)
	side[1].served, b.alter = nil, nil
	b.run(2 * epoch)
	b.expect("afterwards", 0, 140)
	for _, result := range side[1].served {
		if sure, _, _ := result.Totals.Routers(); sure == 60 {
			t.Errorf("id %d counts 60 of 59", result.Epoch)
		}
	}
}

// The entries are all there, but a long cut may lie between their pass and its end.
func TestKeepersThatEndNoPassForAQuarterEpochSettleNoneOfThem(t *testing.T) {
	b := newBenchOfTurn(t, 30, 1)
	b.run(schedule.Step / 2)
	last := b.ended()
	b.drop = func(_ *router, kind wire.Kind) bool { return kind == wire.KindHalf }
	b.run(epoch / 4)
	b.drop = nil
	stalled := b.ended()
	b.run(2 * epoch)
	b.expect("afterwards", 0, 30)
	for i, r := range b.routers {
		if at := slices.IndexFunc(r.served, func(result *protocol.Result) bool { return last < result.Epoch && result.Epoch <= stalled }); at >= 0 {
			t.Errorf("router %d serves id %d of the stall", i, r.served[at].Epoch-last)
		}
	}
}

func TestDamagedPacketsAroundAHealPanicNoRouter(t *testing.T) {
	for seed := range 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			b := newBenchOfTurn(t, 20+seed, seed%2)
			b.cutOffEight()
			b.alter = nil
			b.run(epoch / 4)
			b.alter = func(_, _ *router, payload []byte) []byte {
				if b.rand.IntN(10) == 0 {
					payload[b.rand.IntN(len(payload))] ^= 1 << b.rand.IntN(8)
				}
				return payload
			}
			for range epoch / time.Second {
				b.run(time.Second)
				for _, r := range b.routers {
					r.Status(b.now)
				}
			}
		})
	}
}
