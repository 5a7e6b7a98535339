package mixing_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

const behindTheLine, slowIDs = 30, 14

// siteAnswersForItself gives the last routers, who reach each other promptly, a shared downlink that holds all else.
// Replies reach them, so they are on a poor line and no side of their own.
func siteAnswersForItself(t *testing.T, seed uint64, site int, hold time.Duration) (wrong error) {
	t.Helper()
	w, rest := newWorld(setting{Seed: seed, Routers: behindTheLine, Latency: 10 * time.Millisecond}), behindTheLine-site
	w.runUntil(end + epoch/5)
	w.meddle = func(p packet) []time.Duration {
		if p.from.index < rest && p.to.index >= rest {
			return []time.Duration{hold}
		}
		return []time.Duration{0}
	}
	answered := false
	for id := trialEpoch + 1; id <= trialEpoch+slowIDs; id++ {
		answered = w.countAt(id) >= float64(rest) || answered
		for _, r := range w.routers[rest:] {
			if s, _, _ := r.node.ResultFor(w.now, id); s != nil && tally.LayoutOf(s.Revision.Questions).Count(s.Totals).High < float64(rest) {
				wrong = fmt.Errorf("with a hold of %v, %v answers for the site at id %d", hold, r, id-trialEpoch)
			}
		}
	}
	if !answered {
		t.Errorf("with a hold of %v, the rest never answer", hold)
	}
	return wrong
}

func TestASiteBehindASlowDownlinkDoesNotAnswerForItself(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed, hold := range []time.Duration{epoch / 5, epoch * 36 / 100, epoch * 3 / 4} {
		if err := siteAnswersForItself(t, uint64(seed), 9, hold); err != nil {
			t.Error(err)
		}
	}
}

func TestALargeSiteBehindASlowDownlinkDoesNotAnswerForItself(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed, c := range []struct {
		site int
		hold time.Duration
	}{{12, epoch * 3 / 4}, {12, epoch / 5}, {14, epoch * 36 / 100}, {11, epoch * 36 / 100}, {14, epoch * 3 / 4}} {
		if err := siteAnswersForItself(t, uint64(seed), c.site, c.hold); err != nil {
			t.Errorf("a site of %d: %v", c.site, err)
		}
	}
}

// Most of the mesh crashes. Three routers behind a slow uplink never learn of a smaller count, and keep replying with the old one.
func TestAnOldCountFromASlowSiteDoesNotSilenceTheRest(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const left, site, ids = 8, 27, 24
	for seed := range uint64(4) {
		w := newWorld(setting{Seed: seed, Routers: behindTheLine, Latency: 10 * time.Millisecond})
		w.runUntil(end + epoch/5)
		for _, r := range w.routers[left:site] {
			r.kill()
		}
		w.meddle = func(p packet) []time.Duration {
			m, _ := wire.Decode(p.payload).(*wire.Welcome)
			if p.from.index < site || p.to.index >= site {
				return []time.Duration{0}
			}
			if m != nil {
				m.Able, m.Memory = true, scope.Memory{Epoch: int64(trialEpoch), Count: behindTheLine}
				wire.Encode(m, func(payload []byte) {
					p.payload = bytes.Clone(payload)
					w.after(epoch*36/100, p.deliver)
				})
				return nil
			}
			return []time.Duration{epoch * 36 / 100}
		}
		answered := false
		for id := trialEpoch + ids - 8; id <= trialEpoch+ids; id++ {
			answered = w.countAt(id) >= left || answered
		}
		if !answered {
			t.Errorf("seed %d: the rest still have no answer", seed)
		}
	}
}
