package mixing_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// outskirts is a core of routers that all reach each other, and outer ones that have few paths.
type outskirts struct {
	setting
	core int
	// paths lists the earlier routers that an outer one reaches. It joins by the first.
	paths func(core, outer int, chance *rand.Rand) []int
	// late has all join first, and the other paths fail then.
	late bool
}

func chain(_, outer int, _ *rand.Rand) []int { return []int{outer - 1} }

func tree(core, outer int, chance *rand.Rand) []int {
	return []int{max(outer-1-chance.IntN(3), min(core, outer-1))}
}

func ladder(core, outer int, _ *rand.Rand) []int {
	return []int{outer - 1, max(outer-2, min(core, outer-1))}
}

func fan(core, outer int, _ *rand.Rand) []int { return []int{min(core, outer-1), outer - 1} }

// kite is a chain of three, and behind it a group whose routers all reach each other.
func kite(core, outer int, _ *rand.Rand) []int {
	paths := []int{outer - 1}
	for i := core + 3; i < outer; i++ {
		paths = append(paths, i)
	}
	return paths
}

const outskirtsIDs = 10

// play gives the last router an outlier. It returns how many ids the first router has answered in full, and the wrong counts that any has served.
func (o outskirts) play() (answered int, wrong []string) {
	w, chance := unstarted(o.setting), rand.New(rand.NewPCG(o.Seed, 2))
	open, contact := map[[2]int]bool{}, map[int]int{}
	for outer := o.core; outer < o.Routers; outer++ {
		paths := o.paths(o.core, outer, chance)
		for _, earlier := range paths {
			open[[2]int{earlier, outer}], contact[outer] = true, paths[0]
		}
	}
	w.routers[o.Routers-1].x *= 10
	change := end + epoch/4
	w.meddle = func(k packet) []time.Duration {
		if low, high := min(k.from.index, k.to.index), max(k.from.index, k.to.index); w.now >= change && high >= o.core && !open[[2]int{low, high}] {
			return nil
		}
		return []time.Duration{0}
	}
	for _, r := range w.routers {
		if r.index == o.core && !o.late {
			w.runUntil(change)
		}
		r.boot(func(cfg *protocol.Config) { cfg.Seeds = []netip.AddrPort{w.routers[contact[r.index]].addr()} })
	}
	for id := trialEpoch + 4; id < trialEpoch+4+outskirtsIDs; id++ {
		w.runUntil(time.Duration(id+1-firstEpoch) * epoch / 2)
		for _, by := range w.routers {
			r, _, _ := by.node.ResultFor(w.now, id)
			if r == nil {
				continue
			}
			layout := tally.LayoutOf(r.Revision.Questions)
			if count := layout.Count(r.Totals); count.High < float64(o.Routers) || count.Low > float64(o.Routers) {
				wrong = append(wrong, fmt.Sprintf("seed %d, id %d: %v serves %.1f to %.1f for %d", o.Seed, id-firstEpoch, by, count.Low, count.High, o.Routers))
				break
			}
			if by.index == 0 && layout.Figures(r.Totals).Complete() {
				answered++
			}
		}
	}
	if !w.answeredBefore {
		wrong = append(wrong, fmt.Sprintf("seed %d: the core did not answer even without its outskirts", o.Seed))
	}
	return answered, wrong
}

func TestNoRouterOnTheOutskirtsIsLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, o := range map[string]outskirts{
		"a chain":                      {setting: setting{Routers: 28}, core: 24, paths: chain},
		"a chain beside many":          {setting: setting{Routers: 108}, core: 100, paths: chain, late: true},
		"a long chain":                 {setting: setting{Routers: 54}, core: 24, paths: chain},
		"a tree":                       {setting: setting{Routers: 44}, core: 24, paths: tree},
		"a ladder":                     {setting: setting{Routers: 34}, core: 24, paths: ladder},
		"a fan":                        {setting: setting{Routers: 32}, core: 24, paths: fan},
		"a group behind a lossy chain": {setting: setting{Routers: 36, Loss: 0.1}, core: 24, paths: kite},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seeds := uint64(3)
			if name == "a chain" {
				seeds = 40
			}
			for o.Latency = 40 * time.Millisecond; o.Seed < seeds; o.Seed++ {
				if _, wrong := o.play(); len(wrong) > 0 {
					t.Error(wrong)
				}
			}
		})
	}
}

func TestLinkedLeavesBehindAGoBetweenWithholdNoMean(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(4) {
		o := outskirts{setting: setting{Seed: seed, Routers: 28, Latency: 40 * time.Millisecond}, core: 24, paths: fan}
		if answered, wrong := o.play(); answered <= outskirtsIDs/2 || len(wrong) > 0 {
			t.Errorf("seed %d: %d of %d ids were answered; wrong: %v", seed, answered, outskirtsIDs, wrong)
		}
	}
}

func TestOpenAChainOfThreeWithholdsNoAnswer(t *testing.T) {
	t.Parallel()
	var failure error
	o := outskirts{setting: setting{Routers: 27, Latency: 40 * time.Millisecond}, core: 24, paths: chain}
	if answered, _ := o.play(); answered <= outskirtsIDs/2 {
		failure = fmt.Errorf("%d of %d ids were answered", answered, outskirtsIDs)
	}
	testenv.KnownBug(t, 604, failure)
}
