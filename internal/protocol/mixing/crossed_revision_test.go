package mixing_test

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// isOwnAnswerOf reports whether a router of a side that was cut off serves that side's figures, labeled. The mean tells it from other sets of its size.
func isOwnAnswerOf(side []*router, s serving) bool {
	size, sum := float64(len(side)), 0.0
	for _, r := range side {
		sum += r.x
	}
	figures := tally.LayoutOf(s.Revision.Questions).Figures(s.Totals)
	mean := figures.Fields["x"].Mean
	return slices.Contains(side, s.by) && s.Partition && figures.Count.Low == size && figures.Count.High == size &&
		mean != nil && mean.Low <= sum/size && sum/size <= mean.High
}

// A revision crosses a cut as that heals, just before the mixers meet. It reaches one router of the larger side
// only once that has joined the pass of the earlier questions. A joiner is there to serve what the others seal.
func TestNobodyServesACountThatARevisionHasSplitAsACutHealed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const lacking, routers = 8, 15
	for seed := range uint64(30) {
		w := unstarted(setting{Seed: 40000 + seed, Routers: routers, Turn: 3, Latency: 50 * time.Millisecond})
		r, last, joiner := revised(t, firstEpoch, 1, 300), w.routers[lacking-1], w.routers[lacking]
		for _, each := range w.routers {
			if each != joiner {
				each.boot(trusting(r))
			}
		}
		revise := func(at *router) {
			at.call(func() {
				if err := at.node.Revise(w.now, r); err != nil {
					t.Fatal(err)
				}
			})
		}
		w.runUntil(epoch / 4)
		w.meddle = func(p packet) []time.Duration {
			cut := p.from.index > lacking != (p.to.index > lacking) && w.now < end-epoch/5
			if cut || p.to == last && p.kind() == wire.KindRevision {
				return nil
			}
			return []time.Duration{0}
		}
		revise(w.routers[routers-1])
		w.runUntil(end - epoch*2/3)
		joiner.boot(trusting(r))
		w.runUntil(end - epoch/50)
		revise(last)
		w.runUntil(end + epoch/2 - time.Second)
		w.served = slices.DeleteFunc(w.served, func(s serving) bool { return isOwnAnswerOf(w.routers[lacking+1:], s) })
		w.finish(t, lacking, lacking)
	}
}
