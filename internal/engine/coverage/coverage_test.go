package coverage_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/coverage"
	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

var schedule = env.NewSchedule(mesh.Schedule{Epoch: 48 * time.Second, Step: 4 * time.Second})

// epoch is in passes.
const epoch = 12

// history is one router beside its ring.
type history struct {
	log  coverage.Log
	ring wire.Ring
}

// started has a router that starts now, in a ring that has long been calm.
func started() *history {
	h := &history{}
	h.ring = ring.Next(schedule, wire.Ring{}, ring.Census{Pass: 1000, Current: 1000, Routers: 100, Shape: 7})
	h.miss(epoch, calm)
	h.log = coverage.NewLog(schedule, h.now())
	return h
}

func counted() *history {
	h := started()
	h.attend(2*epoch, calm)
	h.log.Answered()
	return h
}

// now is when the router submits to the ring's next pass.
func (h *history) now() meshtime.Time { return schedule.Opens(h.ring.Pass + 1) }

// The passes that a ring can have.
func calm(*ring.Census)       {}
func flawed(c *ring.Census)   { c.Flawed = true }
func lossy(c *ring.Census)    { c.Lossy = c.Routers }
func few(c *ring.Census)      { c.Routers = 10 }
func reshaped(c *ring.Census) { c.Shape = 8 }

func (h *history) miss(passes int, kind func(*ring.Census)) {
	for range passes {
		p := h.ring.Pass + 1
		c := ring.Census{Pass: p, Current: p, Routers: h.ring.Size, Shape: h.ring.Shape}
		kind(&c)
		h.ring = ring.Next(schedule, h.ring, c)
	}
}

func (h *history) attend(passes int, kind func(*ring.Census)) {
	for range passes {
		h.log.Prove(schedule, h.ring, h.now())
		h.log.Held(schedule, h.ring.Pass+1, h.now())
		h.miss(1, kind)
	}
}

// standing is the router's own in the next pass, and judged is what a keeper makes of its evidence.
func (h *history) standing() wire.Standing {
	standing, _ := h.log.Standing(schedule, h.ring.Pass+1)
	return standing
}

func (h *history) judged() wire.Standing {
	p := h.ring.Pass + 1
	return coverage.Judge(schedule, h.log.Evidence(p), p, h.ring, h.now())
}

func TestWhatAGapMakesOfARouter(t *testing.T) {
	for name, c := range map[string]struct {
		passes int
		kind   func(*ring.Census)
		failed bool
		want   wire.Standing
	}{
		"short":                           {1, calm, false, wire.In},
		"short, with a fault":             {1, calm, true, wire.In},
		"long":                            {6, calm, false, wire.Out},
		"long, with a renamed ring":       {8, reshaped, false, wire.Out},
		"nothing settled":                 {6, flawed, false, wire.InDoubt},
		"nothing settled, with a silence": {6, flawed, true, wire.Out},
		"few left, with a silence":        {3, few, true, wire.InDoubt},
		"general loss":                    {6, lossy, false, wire.InDoubt},
		"general loss, with a silence":    {6, lossy, true, wire.InDoubt},
	} {
		h := counted()
		if h.miss(c.passes, c.kind); c.failed {
			h.log.Failed(h.now())
		}
		if got := h.judged(); got != c.want && (got != wire.InDoubt || !c.failed) {
			t.Errorf("%s: the keeper, who cannot see a silence, gives standing %d, want %d", name, got, c.want)
		}
		h.attend(1, calm)
		if away, _ := h.log.Away(schedule, h.ring.Pass+1); h.standing() != c.want || away != (c.want != wire.In) {
			t.Errorf("%s: the router has standing %d and away %v, want %d", name, h.standing(), away, c.want)
		}
		if h.attend(epoch, calm); h.standing() != wire.In {
			t.Errorf("%s: the router has standing %d an epoch later", name, h.standing())
		}
	}
}

func TestOnlyALongPausePutsARouterOut(t *testing.T) {
	for pause, want := range map[time.Duration]wire.Standing{11 * time.Second: wire.In, 12 * time.Second: wire.Out} {
		h := counted()
		h.log.Paused(schedule, h.now(), pause)
		if got, blurred := h.log.Standing(schedule, h.ring.Pass+1); got != want || !blurred {
			t.Errorf("%v: standing %d and blurred %v, want %d", pause, got, blurred, want)
		}
	}
}

func TestANewProcessJoinsForAnEpoch(t *testing.T) {
	h := started()
	for pass := range epoch + 2 {
		want := wire.Joining
		if pass == 0 {
			want = wire.Out
		} else if pass >= epoch {
			want = wire.In
		}
		if got := h.standing(); got != want {
			t.Errorf("pass %d: standing %d, want %d", pass, got, want)
		}
		h.attend(1, calm)
	}
}

func TestOnePassThatOnlyOneKeeperSettledIsNoAbsence(t *testing.T) {
	h := counted()
	others := history{ring: h.ring}
	h.attend(1, calm)
	h.log.Prove(schedule, h.ring, h.now())
	others.miss(4, reshaped)
	if h.ring = others.ring; h.judged() != wire.InDoubt {
		t.Errorf("standing %d by %+v", h.judged(), h.ring)
	}
}

func TestTimeAloneIsNoTimeWithTheRing(t *testing.T) {
	h := counted()
	own := history{ring: h.ring}
	own.miss(epoch+1, func(c *ring.Census) { c.Routers, c.Shape, c.Flawed, c.Alone = 1, 8, true, true })
	h.log.Alone(own.ring)
	if h.miss(epoch+1, calm); h.judged() != wire.Out {
		t.Errorf("standing %d by %+v", h.judged(), h.ring)
	}
}

func TestWorse(t *testing.T) {
	const in, out, doubt, joining = wire.In, wire.Out, wire.InDoubt, wire.Joining
	for _, c := range []struct{ own, judged, sharp, blurred wire.Standing }{
		{in, in, in, in}, {in, doubt, doubt, out}, {doubt, in, doubt, out},
		{doubt, out, out, out}, {out, in, out, out}, {joining, out, joining, joining},
	} {
		if sharp, blurred := coverage.Worse(c.own, c.judged, false), coverage.Worse(c.own, c.judged, true); sharp != c.sharp || blurred != c.blurred {
			t.Errorf("%+v: got %d and %d", c, sharp, blurred)
		}
	}
}

func TestNoHistoryCountsALongGapOrLeavesOutARouterWithoutOne(t *testing.T) {
	rng, kinds := rand.New(rand.NewPCG(1, 1)), []func(*ring.Census){calm, calm, calm, flawed, lossy, reshaped}
	seen := map[wire.Standing]int{}
	for range 300 {
		h := counted()
		// The last absence ended before the pass back, and the last of over E/4 before longBack.
		var back, longBack wire.Pass
		for range 60 {
			if rng.IntN(12) == 0 {
				gap := 1 + rng.IntN(8)
				for range gap {
					h.miss(1, kinds[rng.IntN(len(kinds))])
				}
				if back = h.ring.Pass + 1; gap >= epoch/4 {
					longBack = back
				}
			}
			p, standing := h.ring.Pass+1, coverage.Worse(h.standing(), h.judged(), false)
			if seen[standing]++; standing == wire.In && p < longBack+epoch || standing != wire.In && p > back+epoch {
				t.Fatalf("standing %d in pass %d, after gaps that ended in %d and %d", standing, p, back, longBack)
			}
			h.attend(1, kinds[rng.IntN(len(kinds))])
		}
	}
	if min(seen[wire.In], seen[wire.Out], seen[wire.InDoubt]) < 100 {
		t.Errorf("the standings were %v", seen)
	}
}
