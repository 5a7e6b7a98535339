package mixing_test

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// A line that is in no blur loses the same packets by chance, but too seldom for a quick test.
func TestARouterWhoseRoundTripsAllFailByChanceIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	unlucky := hardCase{faults: []fault{
		start.drop(client, anyone, only(wire.KindHandIn), long),
		start.drop(anyone, client, only(wire.KindWelcome)|only(wire.KindNoted), long),
	}}
	for seed := range uint64(20) {
		if wrong := run(unlucky.on(seed)).wrong; len(wrong) > 0 {
			t.Errorf("seed %d: %s", seed, wrong[0])
		}
	}
}

// No reply to a probe is as short as a beat. A line that lost the longer beats too would complete no round trip, which is a cut.
func TestARouterWhoseLinePassesOnlyBeatsIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const beatWithHint = wire.BeatBytes + 7
	for seed := range uint64(25) {
		w := newWorld(setting{Seed: seed, Routers: 100, Turn: 4, Latency: 20 * time.Millisecond})
		w.runUntil(end - epoch/5)
		narrow := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return (r.mixer() != nil) == (seed%3 == 0) })]
		w.meddle = func(p packet) []time.Duration {
			if (p.from == narrow || p.to == narrow) && p.kind() != wire.KindBeat && (len(p.payload) > beatWithHint || p.kind() == wire.KindWelcome) {
				return nil
			}
			return []time.Duration{0}
		}
		w.finish(t, w.Routers)
	}
}

// Losing them all at 60% takes odds of under one in ten billion. That is what is left of bug 1.
func TestALossyRouterSendsItsRecord46TimesWhileAMixerCouldStillReportIt(t *testing.T) {
	t.Parallel()
	const loss, leastCopies, toReport = 0.59, 46, epoch / 60
	for seed := range uint64(3) {
		w := newWorld(setting{Seed: seed, Routers: 64, Turn: 3, Latency: 20 * time.Millisecond})
		w.runUntil(end - epoch*9/20)
		lossy := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return r.mixer() == nil })]
		var sentAt []time.Duration
		w.meddle = func(p packet) []time.Duration {
			if kind := p.kind(); p.from == lossy && w.now >= passStart && (kind == wire.KindHandIn || kind == wire.KindDoubt) {
				if p.holdsARecord() {
					sentAt = append(sentAt, w.now)
				}
				return nil
			}
			if (p.from == lossy || p.to == lossy) && w.rand.Float64() < loss {
				return nil
			}
			return []time.Duration{0}
		}
		for len(w.served) == 0 && w.now < end+epoch/2 {
			w.runUntil(w.now + epoch/1000)
		}
		if copies, _ := slices.BinarySearch(sentAt, w.now-toReport); copies < leastCopies {
			t.Errorf("seed %d: it sends %d", seed, copies)
		}
	}
}

func (p packet) holdsARecord() bool {
	switch m := wire.Decode(p.payload).(type) {
	case *wire.HandIn:
		return !m.Query
	case *wire.Doubt:
		return !m.Withdrawn && !m.Silent
	}
	return false
}

// Under 2% are missing, so the seal does not wait.
func TestARouterWhoseLineTurnsSlowAsItsMixerCrashesIsNotLeftOut(t *testing.T) {
	t.Parallel()
	w := newWorld(setting{Routers: 120, Turn: 4, Latency: 20 * time.Millisecond})
	w.runUntil(passStart - epoch/150)
	slow := w.routers[slices.IndexFunc(w.routers, func(r *router) bool { return r.mixer() == nil })]
	w.meddle = func(p packet) []time.Duration {
		if p.from == slow || p.to == slow {
			return []time.Duration{epoch / 63}
		}
		return []time.Duration{0}
	}
	w.routers[slices.IndexFunc(w.routers, func(r *router) bool {
		return r.mixer() != nil && slices.Contains(slices.Collect(r.mixer().Reserved), slow.id())
	})].kill()
	if err := w.undercount(t, w.Routers-1); err != nil {
		t.Error(err)
	}
}
