package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

func TestAJoinerWhoseLineComesUpLateCostsNoAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	t.Run("all mix", func(t *testing.T) { joinLate(t, 1) })
	t.Run("few mix", func(t *testing.T) { joinLate(t, 0) })
}

// joinLate gives the joiner an id whose turn is due in the pass on trial.
func joinLate(t *testing.T, turn int) {
	const seeds, routers, usualTurn = 40, 8, 32
	answered, r := 0, revised(t, firstEpoch, 1, 300)
	for seed := range uint64(seeds) {
		w := unstarted(setting{Seed: seed, Routers: routers + 1, Turn: turn, Latency: 50 * time.Millisecond})
		joiner, start := w.routers[routers], end-epoch-time.Duration(w.rand.Int64N(int64(epoch/4)))
		for turn != 1 && (uint64(trialEpoch)+wire.Hash(uint64(joiner.id())))%usualTurn != 0 {
			w.Seed += seeds
		}
		up := end - epoch + epoch/10 + time.Duration(w.rand.Int64N(int64(epoch*3/4)))
		w.meddle = func(p packet) []time.Duration {
			if w.now < up && (p.from == joiner || p.to == joiner) {
				return nil
			}
			return []time.Duration{0}
		}
		for _, each := range w.routers[:routers] {
			each.boot(holding(r))
		}
		w.runUntil(start)
		joiner.boot(holding(r))
		if w.runUntil(up); seed%2 == 1 { // a link of the router that it replaces calls before its seed has answered
			wire.Encode(&wire.Beat{}, func(beat []byte) { w.routers[1].packetTo(joiner, beat).deliver() })
		}
		w.runUntil(up + epoch/10)
		promised := w.now + joiner.node.Status(w.now).FirstAnswerIn
		answered += w.finish(t, 0, routers)
		w.runUntil(max(w.now, promised))
		if result, why := joiner.node.Latest(w.now); result == nil {
			t.Errorf("seed %d: at the end of its countdown the joiner says: %v", seed, why.Reason)
		}
	}
	atLeast(t, 1, answered, seeds*routers)
}
