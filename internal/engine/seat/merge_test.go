package seat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/submit"
	"tidepool.example/tidepool/internal/engine/wire"
)

// tree is seats that share out every id. The first has the ids whose bit 0 is clear, and each later one half of what is left, or the last all.
// Every router is a keeper, but for one spare in each seat.
type tree struct {
	*harness
	seats []wire.Config
}

func newTree(seed uint64, keepers ...int) tree {
	var ids []wire.ID
	for seat, count := range keepers {
		for range count + 1 {
			ids = append(ids, ^(^wire.ID(0)>>seat)|wire.ID(seed<<8)|wire.ID(1+len(ids)))
		}
	}
	t, first := tree{harness: newHarness(ids...)}, 0
	for seat, count := range keepers {
		var ranks []int
		for rank := range count {
			ranks = append(ranks, first+rank)
		}
		c := t.config(wire.Path("\x00\x01\x02\x03")[:min(seat+1, len(keepers)-1)], ranks...)
		c.Routers, first = uint32(count+1), first+count+1
		t.seats = append(t.seats, c)
		t.seat(c)
	}
	for _, r := range t.routers {
		for _, other := range t.routers {
			if other.Role() == Keeper {
				r.Note(other.peer)
			}
		}
	}
	return t
}

// review has a keeper find only so many keepers prompt, from itself on, and so many spare routers able.
func (t tree) review(r *router, prompt, spares int) {
	c := r.Home.Current
	v := Review{Pass: r.env.Current(), Config: c.Tag(), Keepers: c.Keepers, Attendance: make([]submit.Attendance, len(c.Keepers))}
	for i := range prompt {
		v.Attendance[(c.Rank(r.peer.ID)+i)%len(c.Keepers)] = submit.Prompt
	}
	for _, other := range t.routers {
		if !c.Covers(other.peer.ID) {
			continue
		}
		if v.Routers = append(v.Routers, other.peer.ID); !c.Has(other.peer.ID) && len(v.Candidates) < spares {
			v.Candidates = append(v.Candidates, Candidate{other.peer, wire.MaxScore})
		}
	}
	r.Review(v)
}

func (t tree) tick(d time.Duration) {
	t.wait(d)
	for _, r := range t.routers {
		if r.Role() == Keeper {
			r.stepMerger()
			r.stepRenewal()
		}
	}
}

// run delivers every packet that is not lost, for a time.
func (t tree) run(length time.Duration, lost func(p packet) bool) {
	const tick = 20 * time.Millisecond
	for range length / tick {
		t.tick(tick)
		for range len(t.packets) {
			if p := t.take(0); !lost(p) {
				p.deliver()
			}
		}
	}
}

// speaking lists the Configs that could read a majority in a later pass. A keeper takes up any that succeeds its own, or is its first.
func (t tree) speaking() (configs []wire.Config) {
	const later = firstPass + 9
	for _, r := range t.routers {
		config, serving := r.Home.At(later), 0
		for _, other := range t.routers {
			own := other.Home.At(later)
			stale := own.From < config.From && (own.Tag() == config.Parent || config.Path != own.Path)
			if config.Has(other.peer.ID) && (!own.Exists() || stale || other.Serves(later) && own.Tag() == config.Tag()) {
				serving++
			}
		}
		if serving >= config.Majority() && !slices.ContainsFunc(configs, func(c wire.Config) bool { return c.Tag() == config.Tag() }) {
			configs = append(configs, *config)
		}
	}
	return configs
}

func shapeOf(seats []wire.Config) (shape uint32) {
	for _, c := range seats {
		shape += c.Line
	}
	return shape
}

func TestAShortSeatMergesWithAllItsSiblingsAndKeepsTheShape(t *testing.T) {
	for _, keepers := range [][]int{{2, 3}, {1, 1}, {2, 5}, {1, 3, 4}, {2, 3, 3, 5}} {
		b := newTree(1, keepers...)
		b.review(b.routers[0], keepers[0], 0)
		b.run(schedule.Period, func(packet) bool { return false })
		after := b.speaking()
		if len(after) != 1 || after[0].Path != "" || after[0].Line != shapeOf(b.seats) || len(after[0].Keepers) > wire.MaxKeepers {
			t.Fatalf("%v have become %v", b.seats, after)
		}
		for _, r := range b.routers {
			if r.office != nil && (r.Home.Next.Tag() != after[0].Tag() || r.Home.Next.Parent != r.Home.Current.Tag()) {
				t.Errorf("%v: a keeper of %v expects %v", keepers, r.Home.Current, r.Home.Next)
			}
		}
	}
}

func TestAMergerThatLacksOneSeatsConsentReleasesAll(t *testing.T) {
	b := newTree(1, 2, 3, 3)
	b.review(b.routers[0], 2, 0)
	deaf := func(p packet) bool {
		return b.seats[2].Has(p.to.peer.ID) && b.routers[0].office.renewal.from != 0
	}
	b.run(schedule.Blur(), deaf)
	voter, first := b.routers[3], b.routers[0].office.renewal.from
	if voter.Serves(first) {
		t.Fatal("the sibling has not pledged")
	}
	b.run(time.Duration(schedule.Opens(first)-voter.env.Mesh), deaf)
	for _, r := range b.routers {
		if r.Home.Next.Exists() || b.seats[1].Has(r.peer.ID) && !r.Serves(first) {
			t.Errorf("a keeper of %v does not serve on", r.Home.Current)
		}
	}
}

// Keepers review their seats at random, and see in them what they please. Packets are lost, repeated, and held up for passes.
func TestNoHistoryOfMergersAndRenewalsGivesAnIDTwoSeats(t *testing.T) {
	for _, keepers := range [][]int{{2, 2}, {3, 3}, {1, 4}, {2, 5}, {3, 4, 2}, {2, 3, 5}} {
		t.Run(fmt.Sprint(keepers), func(t *testing.T) {
			const histories = 300
			merged := 0
			for seed := range uint64(histories) {
				b, random := newTree(seed, keepers...), rand.New(rand.NewPCG(seed, 0))
				for range 250 {
					b.stumble(random)
					seats := b.speaking()
					for i, c := range seats {
						if slices.ContainsFunc(seats[:i], func(other wire.Config) bool { return c.Overlaps(&other) }) {
							t.Fatalf("seed %d: %v can all speak", seed, seats)
						}
					}
				}
				if slices.ContainsFunc(b.speaking(), func(c wire.Config) bool { return c.Path == "" && c.Line == shapeOf(b.seats) }) {
					merged++
				}
			}
			if merged == 0 || merged == histories {
				t.Errorf("%d of %d histories merged all seats, so they miss a case", merged, histories)
			}
		})
	}
}

// stumble makes one thing happen.
func (t tree) stumble(random *rand.Rand) {
	switch r, draw := t.routers[random.IntN(len(t.routers))], random.IntN(100); {
	case draw < 6 && r.Keeps(&r.Home.Current):
		t.review(r, r.Home.Current.Majority(), random.IntN(4)/3)
	case draw < 14 || len(t.packets) == 0:
		t.tick(time.Duration(random.Int64N(int64(schedule.Blur() / 12))))
	case draw < 24:
		t.take(random.IntN(len(t.packets)))
	case draw < 30:
		t.packets[random.IntN(len(t.packets))].deliver()
	default:
		t.take(random.IntN(len(t.packets))).deliver()
	}
}
