package mixing_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// goBetween is a pass in which only the last of the core can talk with the mixers of a site.
// Links work throughout, so the mesh is one side and every canvass crosses.
type goBetween struct {
	core, site int
	// named lets the site's mixers take the go-between for an executor.
	named bool
	// oneWay lets the site hear the rest of the core.
	oneWay bool
	// The go-between loses touch with all mixers once it has sent such a packet.
	failsAfter func(packet) bool
}

func ofKind(kind wire.Kind) func(packet) bool {
	return func(k packet) bool { return k.kind() == kind }
}

func (g goBetween) carries(k packet) bool {
	from, to := k.from.index, k.to.index
	if (from < g.core) == (to < g.core) {
		return true
	}
	if min(from, to) != g.core-1 {
		return g.oneWay && from < g.core
	}
	meet, meeting := wire.Decode(k.payload).(*wire.Meet)
	return !meeting || g.named && meet.Ask == (from >= g.core)
}

// play also reports whether the pass got as far as the failure.
func (g goBetween) play(seed uint64) (w *world, failed bool) {
	s := setting{Seed: seed, Routers: g.core + g.site, Turn: 1, Latency: 40 * time.Millisecond}
	w = newWorld(s)
	w.runUntil(end - epoch/7)
	w.meddle = func(k packet) []time.Duration {
		if _, mixing := wire.Decode(k.payload).(wire.AmongMixers); !mixing && k.kind() != wire.KindMeet || k.kind() == wire.KindCanvass {
			return []time.Duration{0}
		}
		between := w.routers[g.core-1]
		if !g.carries(k) || failed && (k.from == between || k.to == between) {
			return nil
		}
		failed = failed || k.from == between && g.failsAfter(k)
		return []time.Duration{0}
	}
	w.runUntil(end + epoch/3)
	return w, failed
}

func (w *world) wrongCount() error {
	for _, s := range w.served {
		if c := tally.LayoutOf(s.Revision.Questions).Count(s.Totals); c.Served && (c.High < float64(w.Routers) || c.Low > float64(w.Routers)) {
			return fmt.Errorf("seed %d: %v serves %v to %v for %d routers", w.Seed, s.by, c.Low, c.High, w.Routers)
		}
	}
	return nil
}

func (g goBetween) wrongCounts(t *testing.T) (all error) {
	t.Helper()
	reached := false
	for seed := range 3 * *seedsPerCase {
		w, failed := g.play(38003 + seed)
		reached, all = reached || failed, errors.Join(all, w.wrongCount())
	}
	if !reached {
		t.Error("no pass got as far as the failure")
	}
	return all
}

func TestTheOnlyMixerBetweenTwoGroupsFails(t *testing.T) {
	beforeItsPledge, onceCleared := ofKind(wire.KindCandidate), ofKind(wire.KindSeal)
	for name, g := range map[string]goBetween{
		"it is the executor of a pair":            {core: 7, site: 2, named: true, failsAfter: beforeItsPledge},
		"it is the executor of a site that hears": {core: 4, site: 3, named: true, oneWay: true, failsAfter: onceCleared},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := g.wrongCounts(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOpenTheOnlyMixerToASiteWithItsOwnExecutorsFails(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 1451, goBetween{core: 7, site: 5, failsAfter: ofKind(wire.KindCandidate)}.wrongCounts(t))
}
