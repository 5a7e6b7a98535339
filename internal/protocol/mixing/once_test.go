package mixing_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestARouterServesOneResultForAnEpochAndWaitsALittleForTheBest(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		betterAfter time.Duration
		complete    bool
	}{{time.Second, true}, {epoch / 5, false}} {
		w := newWorld(setting{Seed: 1, Routers: 24, Turn: 4, Latency: 20 * time.Millisecond})
		var last *router
		w.meddle = func(p packet) []time.Duration {
			m, isResult := wire.Decode(p.payload).(*wire.Result)
			if !isResult || m.Memory.Epoch != int64(trialEpoch) || p.to.mixer() != nil || last != nil && p.to != last {
				return []time.Duration{0}
			}
			last, m.Bound[wire.Classes-1] = p.to, wire.Unbounded // as if a first attempt had left that open
			wire.Encode(m, func(worse []byte) { w.after(w.Latency, p.from.packetTo(p.to, bytes.Clone(worse)).deliver) })
			return []time.Duration{c.betterAfter}
		}
		w.runUntil(end + epoch/2)
		var complete []bool
		for _, s := range w.served {
			if s.by == last {
				complete = append(complete, !math.IsInf(s.Totals.Bound[wire.Classes-1], 1))
			}
		}
		if len(complete) != 1 || complete[0] != c.complete {
			t.Errorf("with the better result %v later, those that it served were complete: %v", c.betterAfter, complete)
		}
	}
}
