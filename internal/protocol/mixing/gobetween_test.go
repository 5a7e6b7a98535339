package mixing_test

import (
	"bytes"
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
	// relayed has only half of the routers mix, and lets a canvass reach a mixer only by way of its routers.
	relayed bool
	// acquainted keeps the site and the go-between in the views of the site, where many others would crowd them out.
	acquainted bool
	// rosterless has router 0 keep no roster.
	rosterless bool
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

func (g goBetween) acquaint(r *router) {
	if r.index < g.core || r.mixer() == nil {
		return
	}
	for _, other := range r.world.routers {
		if addr := wire.AddressOf(other.addr()); other.index < g.core-1 {
			r.mixer().Forget(addr)
		} else if other != r {
			r.mixer().Learn(addr)
		}
	}
}

// play also reports whether the pass got as far as the failure.
func (g goBetween) play(seed uint64) (w *world, failed bool) {
	s := setting{Seed: seed, Routers: g.core + g.site, Turn: 1, Latency: 40 * time.Millisecond}
	if g.relayed {
		s.Turn = 2
	}
	w = newWorld(s)
	if w.runUntil(end - epoch/7); g.acquainted {
		w.stepped = g.acquaint
	}
	w.meddle = func(k packet) []time.Duration {
		if c, ok := wire.Decode(k.payload).(*wire.Canvass); ok && g.relayed && c.Leg == wire.ToLink && k.to.mixer() != nil {
			return nil
		}
		if _, mixing := wire.Decode(k.payload).(wire.AmongMixers); (mixing || k.kind() == wire.KindMeet) && k.kind() != wire.KindCanvass {
			between := w.routers[g.core-1]
			if !g.carries(k) || failed && (k.from == between || k.to == between) {
				return nil
			}
			failed = failed || k.from == between && g.failsAfter(k)
		}
		if g.rosterless && min(k.from.index, k.to.index) == 0 {
			return w.withoutRoster(k)
		}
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
		"the site has its own executors":          {core: 7, site: 5, failsAfter: beforeItsPledge},
		"a site that hears has its own executors": {core: 5, site: 5, oneWay: true, failsAfter: onceCleared},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := g.wrongCounts(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAGoBetweenFailsAfterItsFirstExchangeWithASite(t *testing.T) {
	for name, g := range map[string]goBetween{
		"mixers are linked":             {core: 7, site: 5},
		"only their routers are linked": {core: 16, site: 12, relayed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g.failsAfter = func(k packet) bool { return k.kind() == wire.KindAccept && k.to.index >= g.core }
			if err := g.wrongCounts(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAGoBetweenFailsAmongManyMixers(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	w, failed := goBetween{core: 160, site: 5, acquainted: true, failsAfter: ofKind(wire.KindCandidate)}.play(41200)
	if err := w.wrongCount(); err != nil || !failed {
		t.Errorf("the go-between has failed: %v; wrong count: %v", failed, err)
	}
}

func TestASiteIsCountedThroughAGoBetweenThatWorks(t *testing.T) {
	t.Parallel()
	g, answered := goBetween{core: 7, site: 5, failsAfter: func(packet) bool { return false }}, uint64(0)
	for seed := range 3 * *seedsPerCase {
		w, _ := g.play(38003 + seed)
		if err := w.wrongCount(); err != nil {
			t.Error(err)
		}
		if len(w.served) >= w.Routers {
			answered++
		}
	}
	if answered < 2**seedsPerCase {
		t.Errorf("%d of %d passes were answered, want two in three", answered, 3**seedsPerCase)
	}
}

func TestAGoBetweenFailsWhereNoRosterIsKept(t *testing.T) {
	t.Parallel()
	for _, kind := range []wire.Kind{wire.KindCandidate, wire.KindSeal} {
		if err := (goBetween{core: 7, site: 5, rosterless: true, failsAfter: ofKind(kind)}).wrongCounts(t); err != nil {
			t.Error(err)
		}
	}
}

// Its mixers are too many to meet each other twice.
func TestTheGoBetweenOfALargeSiteFails(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := uint64(41200); seed < 41203; seed++ {
		w, failed := goBetween{core: 70, site: 55, acquainted: true, failsAfter: ofKind(wire.KindCandidate)}.play(seed)
		if err := w.wrongCount(); err != nil || !failed {
			t.Errorf("the go-between has failed: %v; wrong count: %v", failed, err)
		}
	}
}

func TestMixersThatKeepNoRosterCostNoAnswer(t *testing.T) {
	t.Parallel()
	for _, later := range []int{2, 10, 39} {
		w := newWorld(setting{Seed: 38000, Routers: 40, Turn: 1, Latency: 40 * time.Millisecond})
		w.meddle = func(k packet) []time.Duration {
			if max(k.from.index, k.to.index) < later {
				return []time.Duration{0}
			}
			return w.withoutRoster(k)
		}
		if w.runUntil(end + epoch/3); len(w.served) < w.Routers || w.wrongCount() != nil {
			t.Errorf("with %d that keep one, %d routers serve: %v", later, len(w.served), w.wrongCount())
		}
	}
}

// withoutRoster replaces a packet with what an earlier release would have sent, or have read.
func (w *world) withoutRoster(k packet) []time.Duration {
	message := wire.Decode(k.payload)
	switch m := message.(type) {
	case *wire.Offer:
		m.Mixed = 0
	case *wire.Accept:
		m.Mixed = 0
	case *wire.Seal:
		m.Covers, m.Lacks = 0, 0
	case *wire.Canvass:
		m.Mixed = 0
	default:
		return []time.Duration{0}
	}
	wire.Encode(message, func(payload []byte) { k.payload = bytes.Clone(payload) })
	w.after(w.Latency/2, k.deliver)
	return nil
}
