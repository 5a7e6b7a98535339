package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

var allMix = setting{Seed: 41100, Routers: 100, Turn: 1, Latency: 40 * time.Millisecond}

func TestMixersRepeatFewCallsBeforeAnyHasCome(t *testing.T) {
	t.Parallel()
	w, first, repeats := newWorld(allMix), 0, 0
	w.runUntil(passStart)
	w.meddle = func(k packet) []time.Duration {
		c, ok := wire.Decode(k.payload).(*wire.Call)
		switch {
		case !ok || c.Attempt > 1:
			return []time.Duration{0}
		case c.Ask:
			repeats++
		case !c.Reply:
			first++
		}
		return []time.Duration{epoch / 20}
	}
	if w.runUntil(end + epoch/6); first == 0 || repeats > 2*first {
		t.Errorf("%d calls were repeated %d times, want at most twice each", first, repeats)
	}
}

func TestMixersSpreadTheirCallsAfterAJam(t *testing.T) {
	t.Parallel()
	type burst struct {
		by *router
		at time.Duration
	}
	w, bursts, largest := newWorld(allMix), map[burst]int{}, map[*router]int{}
	w.runUntil(passStart)
	w.meddle = func(k packet) []time.Duration {
		switch {
		case k.kind() != wire.KindCall:
		case w.now < passStart+epoch/2:
			return []time.Duration{epoch / 75}
		default:
			bursts[burst{k.from, w.now}]++
			largest[k.from] = max(largest[k.from], bursts[burst{k.from, w.now}])
		}
		return []time.Duration{0}
	}
	w.runUntil(end + epoch*9/10)
	calls := 0
	for _, n := range largest {
		calls += n
	}
	if calls > 8*len(largest) {
		t.Errorf("the average mixer sent %d calls at once, want at most 8", calls/len(largest))
	}
	if r, _, _ := w.routers[0].node.ResultFor(w.now, trialEpoch+1); r == nil {
		t.Error("that pass has no answer")
	}
}
