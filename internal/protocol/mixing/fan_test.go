package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// answersBesideAFan counts the ids, of six, in which the first router has the mean. A go-between reaches one of 24 routers.
// Three leaves, the last with an outlier, reach only the go-between and, if they are linked, the next leaf.
func answersBesideAFan(seed uint64, linked bool) (answers int) {
	const between, last = 24, 27
	w := unstarted(setting{Seed: seed, Routers: last + 1, Latency: 40 * time.Millisecond})
	w.routers[last].x *= 10
	for _, r := range w.routers {
		r.boot()
	}
	w.runUntil(end)
	w.meddle = func(k packet) []time.Duration {
		low, high := min(k.from.index, k.to.index), max(k.from.index, k.to.index)
		if high < between || low == min(high-1, between) || linked && low == high-1 {
			return []time.Duration{0}
		}
		return nil
	}
	for id := trialEpoch + 4; id < trialEpoch+10; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil && tally.LayoutOf(r.Revision.Questions).Figures(r.Totals).Complete() {
			answers++
		}
	}
	return answers
}

func TestLinkedLeavesWhoseOtherPathsFailWithholdNoMean(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds = 8
	linked, apart := 0, 0
	for seed := range uint64(seeds) {
		linked, apart = linked+answersBesideAFan(seed, true), apart+answersBesideAFan(seed, false)
	}
	if t.Logf("of %d ids, %d were answered, and %d with the leaves apart", 6*seeds, linked, apart); linked <= 3*seeds {
		t.Errorf("%d of %d ids were answered", linked, 6*seeds)
	}
}
