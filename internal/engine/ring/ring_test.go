package ring_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
)

var schedule = env.NewSchedule(mesh.Schedule{Epoch: 48 * time.Second, Step: 4 * time.Second})

const shape, otherShape = 7, 8

// after is a ring one pass later. The census has the ring's shape unless it names one.
func after(r wire.Ring, c ring.Census) wire.Ring {
	if c.Pass, c.Current = r.Pass+1, r.Pass+1; c.Shape == 0 {
		c.Shape = r.Shape
	}
	return ring.Next(schedule, r, c)
}

func run(r wire.Ring, passes int, c ring.Census) wire.Ring {
	for range passes {
		r = after(r, c)
	}
	return r
}

// calm has been settled for many passes.
func calm(routers uint32) wire.Ring {
	c := ring.Census{Pass: 1000, Current: 1000, Routers: routers, Shape: shape}
	return run(ring.Next(schedule, wire.Ring{}, c), 20, c)
}

func TestNoPassIsSettledInWhichRoutersMayHaveSparedTheirTries(t *testing.T) {
	for gap := wire.Pass(1); gap < 10; gap++ {
		was := calm(100)
		first := was.Pass + gap
		r := ring.Next(schedule, was, ring.Census{Pass: first, Current: first, Routers: 100, Shape: shape})
		if spared, next := ring.Stalled(schedule, was.Pass, first), after(r, ring.Census{Routers: 100}); (r.Run == 0) != spared || (next.Run == 0) != spared {
			t.Errorf("after %d passes, spared is %v, but the runs are %d and %d", gap, spared, r.Run, next.Run)
		}
		if run(r, 2, ring.Census{Routers: 100}).Run == 0 {
			t.Errorf("after %d passes it does not settle again", gap)
		}
	}
}

func TestPassesThatATroubleLeavesUnsettled(t *testing.T) {
	for name, c := range map[string]struct {
		before    uint32
		trouble   ring.Census
		unsettled int
	}{
		"none":                {100, ring.Census{Routers: 100}, 0},
		"two leave":           {100, ring.Census{Routers: 98}, 0},
		"two of four leave":   {4, ring.Census{Routers: 2}, 2},
		"1% leave":            {1000, ring.Census{Routers: 990}, 0},
		"many join":           {100, ring.Census{Routers: 150}, 0},
		"a tenth leave":       {100, ring.Census{Routers: 90}, 1},
		"most leave":          {100, ring.Census{Routers: 10}, 3},
		"a new shape":         {100, ring.Census{Routers: 100, Shape: otherShape}, 2},
		"a flaw":              {100, ring.Census{Routers: 100, Flawed: true}, 1},
		"a few are deaf":      {100, ring.Census{Routers: 100, Deaf: 8}, 0},
		"many are deaf":       {100, ring.Census{Routers: 100, Deaf: 9}, 1},
		"alone, with a proof": {100, ring.Census{Routers: 1, Shape: otherShape, Alone: true}, 0},
	} {
		r, unsettled := after(calm(c.before), c.trouble), 0
		for ; r.Run == 0 && unsettled < 20; unsettled++ {
			r = after(r, ring.Census{Routers: c.trouble.Routers})
		}
		if unsettled != c.unsettled {
			t.Errorf("%s: %d passes are unsettled, want %d", name, unsettled, c.unsettled)
		}
	}
}

func TestNobodyAnswersForItselfWithoutProof(t *testing.T) {
	before := calm(2)
	if r := run(before, 100, ring.Census{Routers: 1}); ring.Settled(r) != before.Pass {
		t.Errorf("pass %d is settled", ring.Settled(r))
	}
}

func TestSidesAreKinUntilBothHaveSettled(t *testing.T) {
	whole := calm(100)
	kept, renamed := ring.Census{Routers: 70}, ring.Census{Routers: 30, Shape: otherShape}
	for name, c := range map[string]struct {
		a, b wire.Ring
		kin  bool
	}{
		"neither": {after(whole, kept), after(whole, renamed), true},
		"one":     {after(whole, kept), run(whole, 9, renamed), true},
		"both":    {run(whole, 9, kept), run(whole, 9, renamed), false},
	} {
		if ring.Kin(c.a, c.b) != c.kin || ring.Kin(c.b, c.a) != c.kin {
			t.Errorf("%s: want kin to be %v", name, c.kin)
		}
	}
}

func TestAFormerShapeIsSharedOnlyUpToItsLastPass(t *testing.T) {
	before := calm(100)
	r := run(before, 5, ring.Census{Routers: 30, Shape: otherShape})
	for of, want := range map[uint16]wire.Pass{otherShape: r.Pass, shape: before.Pass, 99: 0} {
		if got := ring.Shared(r, r.Pass, of); got != want {
			t.Errorf("shape %d is shared up to %d, want %d", of, got, want)
		}
	}
}

func TestWhichRingTakesTheOtherIn(t *testing.T) {
	whole := calm(100)
	larger, smaller := run(whole, 9, ring.Census{Routers: 70}), run(whole, 9, ring.Census{Routers: 30, Shape: otherShape})
	for name, c := range map[string]struct {
		a, b wire.Ring
		want int
	}{
		"the larger":             {larger, smaller, 1},
		"the one that works":     {smaller, whole, 1},
		"any, over none":         {smaller, wire.Ring{}, 1},
		"neither, within a pass": {larger, after(larger, ring.Census{Routers: 69}), 0},
	} {
		if got := ring.Compare(schedule, c.a, c.b, larger.Pass+1); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func anyCensus(rng *rand.Rand, r wire.Ring) ring.Census {
	c := ring.Census{Routers: r.Size, Flawed: rng.IntN(10) == 0}
	if rng.IntN(8) == 0 {
		c.Routers = 2 + rng.Uint32N(200)
	}
	if rng.IntN(8) == 0 {
		c.Shape = 1 + rng.Uint32N(4)
	}
	return c
}

func TestNoHistorySettlesAFlawOrANewShape(t *testing.T) {
	rng, r, settled := rand.New(rand.NewPCG(1, 1)), calm(100), 0
	for range 20000 {
		was, c := r, anyCensus(rng, r)
		r = after(was, c)
		if ring.Settled(r) < ring.Settled(was) || ring.Proven(r) < ring.Proven(was) || ring.Proven(r) > ring.Settled(r) || !ring.Kin(was, r) {
			t.Fatalf("%+v has forgotten its past %+v", r, was)
		}
		if r.Run == 0 {
			continue
		}
		if settled++; c.Flawed || r.Shape != was.Shape || r.Name != r.Shape {
			t.Fatalf("%+v is settled by %+v after %+v", r, c, was)
		}
	}
	if settled < 5000 {
		t.Errorf("only %d passes are settled", settled)
	}
}

func TestTwoKeepersAgreeOnAnyTwoRings(t *testing.T) {
	rng, whole := rand.New(rand.NewPCG(2, 2)), calm(100)
	fork := func() wire.Ring {
		r := whole
		for range rng.IntN(8) {
			r = after(r, anyCensus(rng, r))
		}
		return r
	}
	for range 20000 {
		a, b := fork(), fork()
		current := max(a.Pass, b.Pass) + 1
		if ring.Compare(schedule, a, b, current) != -ring.Compare(schedule, b, a, current) {
			t.Fatalf("no order of %+v and %+v", a, b)
		}
		x, y := ring.Later(a, b), ring.Later(b, a)
		if x != y || x.Pass != current-1 || x.Calm < max(a.Calm, b.Calm) {
			t.Fatalf("the later of %+v and %+v is %+v or %+v", a, b, x, y)
		}
	}
}
