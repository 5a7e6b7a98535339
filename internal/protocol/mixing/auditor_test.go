package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func (r *router) Holding(e meshtime.EpochID, side uint64, names []wire.NodeID) {
	if e == trialEpoch && r.world.held != nil {
		r.world.held(side, names)
	}
}

func (*router) Covering(meshtime.EpochID, uint64, []wire.NodeID) {}
func (*router) Bounded(meshtime.EpochID, uint64)                 {}

// A one-off question is graded against those records alone.
func TestAnAuditorIsToldOfTheRecordsOfAMixerThatFailsOnceItHasPledged(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, held := newWorld(setting{Seed: seed, Routers: 12, Turn: 1, Latency: 40 * time.Millisecond}), map[uint64]map[wire.NodeID]bool{}
		w.runUntil(passStart)
		w.held = func(side uint64, names []wire.NodeID) {
			if held[side] == nil {
				held[side] = map[wire.NodeID]bool{}
			}
			for _, name := range names {
				held[side][name] = true
			}
		}
		w.meddle = func(k packet) []time.Duration {
			if k.to.index == 5 && k.kind() == wire.KindConsent {
				k.to.kill()
			}
			return []time.Duration{0}
		}
		w.runUntil(end + epoch/3)
		if len(held) == 0 || !w.routers[5].dead {
			t.Errorf("seed %d had no roll call", seed)
		}
		for _, names := range held {
			if len(names) != w.Routers {
				t.Errorf("seed %d names %d of %d under one candidate", seed, len(names), w.Routers)
			}
		}
	}
}
