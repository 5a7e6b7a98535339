package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// answersBesideAChain counts the ids, of six, in which the first router has a count without a doubt.
// The last two reach only each other and the third last, and the last not even that one unless direct is set.
func answersBesideAChain(seed uint64, direct bool) (answers int) {
	const last = 11
	w := newWorld(setting{Seed: seed, Routers: last + 1, Latency: 40 * time.Millisecond})
	w.runUntil(end)
	w.meddle = func(k packet) []time.Duration {
		low, high := min(k.from.index, k.to.index), max(k.from.index, k.to.index)
		if high >= last-1 && low < last-2 || !direct && high == last && low == last-2 {
			return nil
		}
		return []time.Duration{0}
	}
	for id := trialEpoch + 4; id < trialEpoch+10; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil {
			if count := tally.LayoutOf(r.Revision.Questions).Count(r.Totals); count.High-count.Low < 1 && count.Low > last {
				answers++
			}
		}
	}
	return answers
}

func TestARouterBehindTwoGoBetweensWithholdsNoAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds = 8
	chained, direct := 0, 0
	for seed := range uint64(seeds) {
		chained, direct = chained+answersBesideAChain(seed, false), direct+answersBesideAChain(seed, true)
	}
	if t.Logf("of %d ids, %d were answered, and %d with one go-between", 6*seeds, chained, direct); direct < 3*seeds {
		t.Error("one go-between cost over half of the answers")
	}
	if chained < 3*seeds {
		t.Error("two go-betweens cost over half of the answers")
	}
}
