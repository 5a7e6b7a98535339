package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// omitsASite has the last routers lose their paths to the rest. They still reach each other, and the first of them, the gateway, still reaches one of the rest.
func omitsASite(t *testing.T, s setting, site int, failAt time.Duration) error {
	t.Helper()
	return omitsAny(t, s, failAt, behind(s.Routers-site))
}

func behind(gateway int) func(from, to int) bool {
	return func(from, to int) bool {
		return max(from, to) >= gateway && min(from, to) < min(max(from, to)-1, gateway)
	}
}

// omitsAny fails some paths, and looks for too low a count in the next three ids.
func omitsAny(t *testing.T, s setting, failAt time.Duration, failed func(from, to int) bool) error {
	t.Helper()
	return omitsIn(t, s, failAt, failed, 1, 3)
}

// omitsIn looks in the ids from first to last after the one on trial.
func omitsIn(t *testing.T, s setting, failAt time.Duration, failed func(from, to int) bool, first, last meshtime.EpochID) error {
	t.Helper()
	testenv.Long(t)
	w := newWorld(s)
	if w.runUntil(failAt); !w.answeredBefore {
		t.Errorf("seed %d: the mesh did not answer while it had all paths", s.Seed)
	}
	w.meddle = func(k packet) []time.Duration {
		if failed(k.from.index, k.to.index) {
			return nil
		}
		return []time.Duration{0}
	}
	for id := trialEpoch + first; id <= trialEpoch+last; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil {
			if count := tally.LayoutOf(r.Revision.Questions).Count(r.Totals); count.High < float64(s.Routers) {
				return fmt.Errorf("seed %d: %v to %v is served for %d", s.Seed, count.Low, count.High, s.Routers)
			}
		}
	}
	return nil
}

func TestASiteThatLosesItsDirectPathsIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds = 24
	for seed := range uint64(seeds) {
		if err := omitsASite(t, setting{Seed: seed, Routers: 28, Latency: 40 * time.Millisecond}, 4, end+time.Duration(seed)*epoch/2/seeds); err != nil {
			t.Error(err)
		}
	}
}

func TestASiteWhosePathsFailJustBeforeAPassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(60) {
		if err := omitsASite(t, setting{Seed: seed, Routers: 48, Turn: 8, Latency: 40 * time.Millisecond}, 4, passStart+epoch/2-epoch/25); err != nil {
			t.Error(err)
		}
	}
}

func TestTheSearchForALastPathDoesNotPassForACut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds = 16
	for _, site := range []int{1, 2, 8} {
		for seed := range uint64(seeds) {
			s := setting{Seed: seed, Routers: 48, Turn: 8, Latency: 40 * time.Millisecond, Loss: 0.02}
			if err := omitsASite(t, s, site, end+time.Duration(seed)*epoch/2/seeds); err != nil {
				t.Errorf("a site of %d: %v", site, err)
			}
		}
	}
}

// failsOneWay keeps the routers after the gateway from sending to those before it, of which the gateway reaches two.
func failsOneWay(from, to int) bool {
	const gateway = 17
	return from > gateway && to < gateway || max(from, to) == gateway && min(from, to) < gateway-2
}

func TestASiteThatStillHearsTheRestIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds = 24
	for seed := range uint64(seeds) {
		s := setting{Seed: seed, Routers: 28, Turn: 4, Latency: 40 * time.Millisecond, Loss: 0.01}
		if err := omitsAny(t, s, end-epoch/4, failsOneWay); err != nil {
			t.Error(err)
		}
	}
}

func TestASiteWithOneMixerIsNotLeftOutAmidLoss(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(30) {
		s := setting{Seed: seed, Routers: 48, Turn: 8, Latency: 40 * time.Millisecond, Loss: 0.1}
		if err := omitsIn(t, s, end+epoch/3, behind(32), 4, 10); err != nil {
			t.Error(err)
		}
	}
}

func omitsOneWayAmidLoss(t *testing.T, seed uint64) error {
	t.Helper()
	return omitsIn(t, setting{Seed: seed, Routers: 28, Turn: 4, Latency: 40 * time.Millisecond, Loss: 0.1}, end-epoch/4, failsOneWay, 1, 10)
}

func TestASiteThatStillHearsTheRestAmidLossIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(30) {
		if err := omitsOneWayAmidLoss(t, seed); err != nil {
			t.Error(err)
		}
	}
}

// omitsUncanvassed fails some paths, and lets no canvass get from the site, which begins at its gateway, to the rest.
// Loss does the same by chance: it takes the beats of two slots, or each copy of a canvass.
func omitsUncanvassed(s setting, gateway int, failAt time.Duration, failed func(from, to int) bool, first, last meshtime.EpochID) error {
	w := newWorld(s)
	w.runUntil(failAt)
	w.meddle = func(k packet) []time.Duration {
		if failed(k.from.index, k.to.index) || k.kind() == wire.KindCanvass && k.from.index >= gateway && k.to.index < gateway {
			return nil
		}
		return []time.Duration{0}
	}
	for id := trialEpoch + first; id <= trialEpoch+last; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil && tally.LayoutOf(r.Revision.Questions).Count(r.Totals).High < float64(s.Routers) {
			return fmt.Errorf("seed %d serves a count without the site", s.Seed)
		}
	}
	return nil
}

func TestASiteWhoseLastPathLosesItsCanvassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(20) {
		if err := omitsUncanvassed(setting{Seed: seed, Routers: 48, Turn: 2, Latency: 40 * time.Millisecond}, 32, end, behind(32), 6, 6); err != nil {
			t.Error(err)
		}
	}
}

// The paths fail as the mixers meet, too late for a bridge to be known in that pass.
func TestASiteThatLosesItsFirstCanvassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(40) {
		if err := omitsUncanvassed(setting{Seed: seed, Routers: 28, Turn: 2, Latency: 40 * time.Millisecond}, 17, end+epoch/2-epoch/7, failsOneWay, 1, 1); err != nil {
			t.Error(err)
		}
	}
}

// omitsASmallSite has the same site, but under a fifth of the mesh. Its gateway reaches over 1% of the pairs.
func omitsASmallSite(seed uint64, beforeTheEnd time.Duration) error {
	const gateway, reached = 49, 6
	failed := func(from, to int) bool {
		return from > gateway && to < gateway || max(from, to) == gateway && min(from, to) < gateway-reached
	}
	return omitsUncanvassed(setting{Seed: seed, Routers: 60, Turn: 2, Latency: 40 * time.Millisecond}, gateway, end+epoch/2-beforeTheEnd, failed, 1, 1)
}

func TestASmallSiteThatLosesItsFirstCanvassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(40) {
		if err := omitsASmallSite(seed, epoch/7); err != nil {
			t.Error(err)
		}
	}
}

// The fall is not late, and such a gateway is no bridge.
func TestOpenASiteWhosePathsFailEarlierAndThatLosesItsCanvassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	var failure error
	for seed := uint64(0); seed < 400 && failure == nil; seed++ {
		failure = omitsASmallSite(seed, epoch*3/8)
	}
	testenv.KnownBug(t, 732, failure)
}

// The gateway reaches over 100 of the rest, so the site is no side of its own.
func TestOpenASiteInALargeMeshThatLosesItsCanvassIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const gateway, reached = 560, 110
	failed := func(from, to int) bool {
		inner, outer := min(from, to), max(from, to)
		return inner < gateway && (outer > gateway || outer == gateway && inner >= reached)
	}
	var failure error
	for seed := uint64(0); seed < 8 && failure == nil; seed++ {
		failure = omitsUncanvassed(setting{Seed: seed, Routers: 660, Latency: 40 * time.Millisecond}, gateway, end, failed, 3, 6)
	}
	testenv.KnownBug(t, 730, failure)
}

// refusedAmongHalfDeaf has ten of 40 routers not hear ten others, and counts the ids of the next 16 that one crash costs.
func refusedAmongHalfDeaf(seed uint64) (refused int) {
	const crashed, firstID = 29, trialEpoch + 8
	w, crashAt := newWorld(setting{Seed: seed, Routers: 40, Latency: 10 * time.Millisecond}), end+3*epoch
	w.runUntil(end)
	w.meddle = func(k packet) []time.Duration {
		from, to := k.from.index, k.to.index
		if from >= 1 && from <= 10 && to >= 30 || w.now >= crashAt && (from == crashed || to == crashed) {
			return nil
		}
		return []time.Duration{0}
	}
	for id := firstID; id < firstID+16; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r == nil {
			refused++
		}
	}
	return refused
}

func TestACrashAmongOneWayPathsCostsFewIDs(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(8) {
		if refused := refusedAmongHalfDeaf(seed); refused > 4 {
			t.Errorf("seed %d refuses %d of 16", seed, refused)
		}
	}
}
