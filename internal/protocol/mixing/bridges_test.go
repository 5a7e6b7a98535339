package mixing_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

var bridgeSeeds = flag.Uint64("bridges", 1, "how many seeds of each shape TestBridges tries, from -first")

// shape is a core of routers that all reach each other, and outer ones that few paths join to it.
type shape struct {
	name string
	setting
	core int
	// draw says which packets to or from an outer router get through.
	draw func(s shape, chance *rand.Rand) paths
	// born has the outer routers start when the other paths have failed.
	born bool
}

// paths holds senders with their receivers.
type paths map[[2]int]bool

func (p paths) join(a, b int) { p[[2]int{a, b}], p[[2]int{b, a}] = true, true }

func (p paths) joinAll(from, to int) {
	for a := from; a < to; a++ {
		for b := from; b < a; b++ {
			p.join(a, b)
		}
	}
}

// sites splits the outer routers into groups, each with so many paths to the one before it.
func sites(groups, each int) func(shape, *rand.Rand) paths {
	return func(s shape, chance *rand.Rand) paths {
		p, size, before := paths{}, (s.Routers-s.core)/groups, 0
		for first := s.core; first < s.Routers; before, first = first, first+size {
			p.joinAll(first, first+size)
			for range each {
				p.join(before+chance.IntN(first-before), first+chance.IntN(size))
			}
		}
		return p
	}
}

// oneWay is a site with two paths, which also hears all of the core, or is heard by it.
func oneWay(hears bool) func(shape, *rand.Rand) paths {
	return func(s shape, chance *rand.Rand) paths {
		p := sites(1, 2)(s, chance)
		for inner := range s.core {
			for outer := s.core; outer < s.Routers; outer++ {
				if hears {
					p[[2]int{inner, outer}] = true
				} else {
					p[[2]int{outer, inner}] = true
				}
			}
		}
		return p
	}
}

// grown gives each outer router its paths to earlier ones.
func grown(earlier func(core, outer int, chance *rand.Rand) []int) func(shape, *rand.Rand) paths {
	return func(s shape, chance *rand.Rand) paths {
		p := paths{}
		for outer := s.core; outer < s.Routers; outer++ {
			for _, peer := range earlier(s.core, outer, chance) {
				p.join(peer, outer)
			}
		}
		return p
	}
}

const bridgeIDs = 10

// crossing is what came of a shape's ids.
type crossing struct {
	// answered counts those that the first router served in full for all, and apart those served for a side, as the promises allow.
	answered, apart int
	wrong           []string
}

func (s shape) play() (c crossing) {
	s.Latency = 40 * time.Millisecond
	w, chance := unstarted(s.setting), rand.New(rand.NewPCG(s.Seed, 2))
	open, failAt := s.draw(s, chance), end+time.Duration(chance.Int64N(int64(epoch/2)))
	metAt, crossed := never, paths{}
	w.meddle = func(k packet) []time.Duration {
		if w.now >= failAt && max(k.from.index, k.to.index) >= s.core && !open[[2]int{k.from.index, k.to.index}] {
			return nil
		}
		return []time.Duration{0}
	}
	w.delivered = func(k packet) {
		if from, to := k.from.index, k.to.index; w.now > failAt+s.Latency && metAt == never && (from < s.core) != (to < s.core) {
			if crossed[[2]int{from, to}] = true; crossed[[2]int{to, from}] {
				metAt = w.now
			}
		}
	}
	first := s.boot(w, open, failAt)
	for id := first; id < first+bridgeIDs; id++ {
		ended := time.Duration(id-firstEpoch) * epoch / 2
		w.runUntil(ended + epoch/2 - epoch/30)
		w.runUntil(ended + epoch/2)
		switch by, count := w.miscounts(id); {
		case by == nil:
			if r, _, _ := w.routers[0].node.ResultFor(w.now, id); r != nil && tally.LayoutOf(r.Revision.Questions).Figures(r.Totals).Complete() {
				c.answered++
			}
		case s.sparse(open) && ended-epoch < metAt+epoch/4:
			c.apart++
		default:
			c.wrong = append(c.wrong, fmt.Sprintf("seed %d: %v serves %.1f for the epoch to %.1f; paths failed at %.2f, and the groups met at %.2f",
				s.Seed, by, count, ended.Minutes(), failAt.Minutes(), metAt.Minutes()))
		}
	}
	if !w.answeredBefore {
		c.wrong = append(c.wrong, fmt.Sprintf("seed %d: the mesh did not answer while it had all paths", s.Seed))
	}
	return c
}

// boot starts the routers, and returns the first id to be checked.
func (s shape) boot(w *world, open paths, failAt time.Duration) meshtime.EpochID {
	for _, r := range w.routers {
		contact := r.index / routersPerSeed
		if s.born && r.index >= s.core {
			for w.runUntil(failAt); !open[[2]int{r.index, contact}]; {
				contact++
			}
		}
		r.boot(func(cfg *protocol.Config) { cfg.Seeds = []netip.AddrPort{w.routers[contact].addr()} })
	}
	if s.born {
		return trialEpoch + 4
	}
	return trialEpoch + 1
}

// sparse reports whether so few pairs can talk that the core and the rest may be two sides until they have met.
func (s shape) sparse(open paths) bool {
	pairs := 0
	for p := range open {
		if p[0] < s.core && p[1] >= s.core && open[[2]int{p[1], p[0]}] {
			pairs++
		}
	}
	return pairs <= 100 && 100*pairs < s.core*(s.Routers-s.core)
}

// miscounts finds a router that serves a count other than that of all.
func (w *world) miscounts(id meshtime.EpochID) (by *router, count float64) {
	for _, by := range w.routers {
		if r, _, _ := by.node.ResultFor(w.now, id); r != nil {
			if c := tally.LayoutOf(r.Revision.Questions).Count(r.Totals); c.High < float64(w.Routers) || c.Low > float64(w.Routers) {
				return by, c.Value
			}
		}
	}
	return nil, 0
}

var shapes = []shape{
	{"leaf", setting{Routers: 48, Turn: 8, Loss: 0.02}, 47, sites(1, 1), false},
	{"pair", setting{Routers: 48, Turn: 8, Loss: 0.02}, 46, sites(1, 1), false},
	{"four", setting{Routers: 28}, 24, sites(1, 1), false},
	{"eight", setting{Routers: 48, Turn: 8, Loss: 0.02}, 40, sites(1, 1), false},
	{"eight-by-four-paths", setting{Routers: 48, Turn: 8, Loss: 0.05}, 40, sites(1, 4), false},
	{"lossy-third", setting{Routers: 48, Turn: 8, Loss: 0.1}, 32, sites(1, 1), false},
	{"halves", setting{Routers: 32, Turn: 2, Loss: 0.02}, 16, sites(1, 1), false},
	{"small-halves", setting{Routers: 12, Loss: 0.02}, 6, sites(1, 1), false},
	{"two-sites", setting{Routers: 24, Turn: 2, Loss: 0.02}, 12, sites(2, 2), false},
	{"hears", setting{Routers: 28, Turn: 4, Loss: 0.01}, 17, oneWay(true), false},
	{"hears-amid-loss", setting{Routers: 28, Turn: 4, Loss: 0.1}, 17, oneWay(true), false},
	{"is-heard", setting{Routers: 28, Turn: 4, Loss: 0.05}, 17, oneWay(false), false},
	{"chain", setting{Routers: 28, Turn: 2}, 24, grown(chain), false},
	{"new-chain", setting{Routers: 28}, 24, grown(chain), true},
	{"new-tree", setting{Routers: 36, Turn: 2, Loss: 0.02}, 24, grown(tree), true},
	{"new-fan", setting{Routers: 28, Turn: 2}, 22, grown(fan), true},
	{"new-kite", setting{Routers: 36, Turn: 2, Loss: 0.1}, 24, grown(kite), true},
	{"forty", setting{Routers: 120, Turn: 8, Loss: 0.01}, 80, sites(1, 1), false},
	{"large", setting{Routers: 700, Loss: 0.01}, 620, sites(1, 6), false},
}

// TestBridges plays each shape. For rates, give it -v, -bridges and -first.
func TestBridges(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			var all crossing
			for s.Seed = *firstSeed; s.Seed < *firstSeed+*bridgeSeeds; s.Seed++ {
				c := s.play()
				all = crossing{all.answered + c.answered, all.apart + c.apart, append(all.wrong, c.wrong...)}
			}
			for _, wrong := range all.wrong {
				t.Errorf("%s, %s", s.name, wrong)
			}
			t.Logf("%s: of %d ids, %d answered, %d apart, %d wrong", s.name, *bridgeSeeds*bridgeIDs, all.answered, all.apart, len(all.wrong))
		})
	}
}

// One of its six paths is used just after the others have failed, while both groups still have one winner.
func TestASiteThatALargeMeshHasMetIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	s := shapes[len(shapes)-1]
	s.Seed = 41307
	for _, wrong := range s.play().wrong {
		t.Error(wrong)
	}
}
