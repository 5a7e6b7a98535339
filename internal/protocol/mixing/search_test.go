package mixing_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed that TestSearch tries")
	histories = flag.Uint64("histories", 60, "how many seeds TestSearch tries")
	scale     = flag.Int("scale", 1, "multiplies the size of TestSearch's meshes")
	harsh     = flag.Bool("harsh", false, "let TestSearch go beyond the protocol's assumptions")
)

var (
	// milestones are the messages at which faults begin.
	milestones = []wire.Kind{
		wire.KindCopy, wire.KindCopied, wire.KindReceipt, wire.KindOffer, wire.KindAccept, wire.KindCandidate, wire.KindPledge, wire.KindConsent,
		wire.KindCall, wire.KindClaim, wire.KindBallot, wire.KindInquiry, wire.KindStanding, wire.KindBequest, wire.KindCleared, wire.KindSeal,
	}
	named = []role{ward, ward, ward, executor0, executor0, executor1, executor2, executor3, client, deputy, stranger}
)

type dice struct {
	*rand.Rand
	hop time.Duration
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

// hops is a time of up to so many, more often short than long.
func (d dice) hops(most float64) time.Duration {
	return time.Duration(math.Pow(2*most, d.Float64()) / 2 * float64(d.hop)).Round(time.Millisecond)
}

// draw makes a history. Unless it is harsh, at most two routers fail, pause or are cut off, and other faults touch one named router each.
func draw(seed uint64, harsh bool) history {
	d := dice{Rand: rand.New(rand.NewPCG(seed, 2))}
	h := history{WardLeads: d.IntN(3) == 0, Outlier: pick(d, ward, client, client, client, executor0, stranger), Excess: math.Round(math.Pow(1e4, d.Float64()) * 10)}
	h.setting = setting{
		Seed: seed, Routers: (6 + d.IntN(35)) * *scale, Turn: pick(d, 1, 2, 2, 3),
		Latency: time.Duration(pick(d, 10, 40, 100, 160)) * time.Millisecond, Loss: pick(d, 0, 0, 0.02, 0.09),
	}
	// A packet takes three quarters of the latency on average, each way.
	d.hop = (&env.Env{Schedule: schedule}).HopFor(h.Latency * 3 / 2)
	victims := []role{ward, pick(d, named...)}
	for range 1 + d.IntN(7) {
		who := pick(d, victims...)
		if harsh {
			who = pick(d, named...) | pick(d, 0, 0, pick(d, named...), role(d.IntN(int(others))))
		}
		h.Faults = append(h.Faults, d.fault(who, harsh))
	}
	return h
}

func (d dice) fault(who role, harsh bool) fault {
	f := fault{Do: pick(d, kill, kill, pause, cut, drop, drop, drop, drop, delay, delay, repeat), Who: who}
	if d.IntN(4) > 0 {
		f.At = step{By: pick(d, who, who, ward, anyone), Sends: pick(d, milestones...), Attempt: pick[uint8](d, 0, 0, 0, 0, 2)}
	}
	if f.At.Plus = pick(d, 0, d.hops(16)); f.Do != kill {
		f.For = min(d.hops(64), epoch/5)
	}
	if f.Do == kill || f.Do == pause || f.Do == cut {
		return f
	}
	f.To = pick(d, anyone, anyone, executors, pick(d, named...), role(1+d.IntN(int(others)-1)))
	if f.Kinds = everything; d.IntN(2) == 0 {
		f.Kinds = only(pick(d, milestones...), pick(d, milestones...), pick(d, wire.KindHandIn, wire.KindForward, pick(d, milestones...)))
		if f.For = pick(d, f.For, epoch/5); harsh && d.IntN(4) == 0 {
			f.Who = anyone
		}
	}
	if d.IntN(2) == 0 {
		f.Who, f.To = f.To, f.Who
	}
	if f.Do != drop {
		f.Hold = d.hops(48)
	}
	return f
}

// shrink leaves out all that a history goes wrong without.
func shrink(h history) history {
	for i := range slices.Backward(h.Faults) {
		less := h
		if less.Faults = slices.Delete(slices.Clone(h.Faults), i, i+1); len(run(less).wrong) > 0 {
			return shrink(less)
		}
	}
	return h
}

// TestSearch plays random histories. For a long search, give it -histories and -first.
func TestSearch(t *testing.T) {
	testenv.Long(t)
	search(t, *histories, 2, func(seed uint64) history { return draw(seed, *harsh) })
}

// search plays a total of histories, of which at least oneIn so many must be answered.
func search(t *testing.T, total, oneIn uint64, draw func(seed uint64) history) {
	var next, answered, inherited, retried, rivals atomic.Uint64
	count := func(n *atomic.Uint64, happened bool) {
		if happened {
			n.Add(1)
		}
	}
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= total; i = next.Add(1) {
				h := draw(*firstSeed + i - 1)
				o := run(h)
				count(&answered, 2*o.complete > h.Routers)
				count(&inherited, o.heirs > 0)
				count(&retried, o.attempts() > 1)
				count(&rivals, len(o.candidates) > int(o.attempts()))
				if len(o.wrong) > 0 {
					h = shrink(h)
					wrong := run(h).wrong
					t.Errorf("%v\n%d wrong, first %s", h, len(wrong), wrong[0])
				}
			}
		})
	}
	workers.Wait()
	t.Logf("of %d histories, %d were answered, %d had an heir, %d a further attempt and %d rival candidates",
		total, answered.Load(), inherited.Load(), retried.Load(), rivals.Load())
	if total >= 20 && (answered.Load()*oneIn < total || inherited.Load() == 0 || retried.Load() == 0) {
		t.Error("the search proves little: it needs answers, heirs and further attempts")
	}
}
