package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// A cut heals early in an epoch. Until then every eighth router gets its beats only as repeats, and takes the mesh for lossy.
func TestAJudgeThatSawLossDoesNotDoubtTheRoutersBackFromACut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const routers, majority, cutAt, healAt = 64, 40, end + epoch/5, end + 2*epoch + epoch/5
	for seed := range uint64(5) {
		w := newWorld(setting{Seed: seed, Routers: routers, Turn: 2, Latency: 40 * time.Millisecond})
		w.runUntil(cutAt)
		w.meddle = func(k packet) []time.Duration {
			if w.now < healAt && (k.from.index < majority) != (k.to.index < majority) {
				return nil
			}
			if b, ok := wire.Decode(k.payload).(*wire.Beat); ok && k.to.index%8 == 1 && w.now > healAt-epoch/2 && w.now < healAt+epoch/4 {
				b.Again = true
				wire.Encode(b, func(payload []byte) { copy(k.payload, payload) })
			}
			return []time.Duration{0}
		}
		w.runUntil(end + 3*epoch + epoch/2)
		served := 0
		for _, r := range w.routers[:majority] {
			result, _, _ := r.node.ResultFor(w.now, trialEpoch+6)
			if result == nil {
				continue
			}
			figures := tally.LayoutOf(questions().Questions).Figures(result.Totals)
			if figures.Complete() && describes(figures, w.routers[:majority]) {
				served++
			}
		}
		if served < majority {
			t.Errorf("seed %d: %d of the majority's %d serve its figures", seed, served, majority)
		}
	}
}
