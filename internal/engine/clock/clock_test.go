package clock

import (
	"flag"
	"fmt"
	"testing"
	"time"
	"unsafe"

	"tidepool.example/tidepool/internal/protocol/stopwatch"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const year = 365 * 24 * time.Hour

var seeds = flag.Uint64("seeds", 4, "how many seeds each story is played with")

var wrongs = []time.Duration{3 * time.Second, -20 * time.Second, time.Hour, -year}

// play runs a story on networks of some sizes, once with each error that a clock may have.
func play(t *testing.T, sizes []int, story func(t *testing.T, n *network, wrong time.Duration)) {
	t.Helper()
	for _, size := range sizes {
		for seed := range *seeds {
			wrong := wrongs[seed%uint64(len(wrongs))]
			t.Run(fmt.Sprintf("%d routers, seed %d, %v", size, seed, wrong), func(t *testing.T) {
				t.Parallel()
				story(t, newNetwork(seed, size), wrong)
			})
		}
	}
}

// expectHonesty fails if a router is ever further from the true time than its error and the aim.
func (n *network) expectHonesty(t *testing.T) {
	t.Helper()
	n.observe = func(r *router) {
		if bound := r.Error(r.monotonic()); r.off().Abs() > bound+r.aim() {
			t.Fatalf("at %v router %d is off by %v, and owns up to %v", n.now, r.index, r.off(), bound)
		}
	}
}

func TestRightClocksKeepWallTimeCheaply(t *testing.T) {
	n := newNetwork(1, 100)
	n.start(1)
	n.run(2 * epoch)
	n.bytes = 0
	n.observe = func(r *router) {
		if r.off() != 0 || r.Error(r.monotonic()) > r.aim() {
			t.Fatalf("router %d is off by %v, with an error of %v", r.index, r.off(), r.Error(r.monotonic()))
		}
	}
	const calm = 20 * epoch
	n.run(calm)
	if rate := float64(n.bytes) / calm.Seconds() / float64(len(n.routers)); rate > 4 || n.leaps() != 0 {
		t.Errorf("%.1f B/s and %d leaps", rate, n.leaps())
	} else {
		t.Logf("%.2f B/s", rate)
	}
	for _, r := range n.routers {
		m := r.Moment(r.monotonic(), 0)
		if m.Unbacked || !r.Vouched(r.monotonic()) || m.Run != n.routers[0].Run() || m.Stopwatch.Witnessed == 0 {
			t.Errorf("router %d has %+v", r.index, m)
		}
	}
}

func TestACalmClockIsSmall(t *testing.T) {
	if size := unsafe.Sizeof(Clock{}); size > 384 {
		t.Errorf("%d bytes", size)
	} else {
		t.Logf("%d bytes", size)
	}
}

func TestAMinorityOfWrongClocksMovesNobody(t *testing.T) {
	play(t, []int{4, 10, 100}, func(t *testing.T, n *network, wrong time.Duration) {
		n.start(1)
		n.run(epoch)
		for _, r := range n.routers[:len(n.routers)*3/10] {
			r.wallError = wrong
		}
		n.expectHonesty(t)
		n.run(4 * epoch)
		if n.expectTime(t, 0); n.leaps() != 0 {
			t.Errorf("%d leaps", n.leaps())
		}
	})
}

func TestClocksBehindNATOutvoteTheOpenOnes(t *testing.T) {
	play(t, []int{10, 60}, func(t *testing.T, n *network, wrong time.Duration) {
		open := len(n.routers) * 3 / 10
		for _, r := range n.routers[open:] {
			r.hidden = true
		}
		n.start(1)
		n.run(epoch)
		for _, r := range n.routers[:open] {
			r.wallError = wrong
		}
		n.run(4 * epoch)
		if n.expectTime(t, 0); n.leaps() != 0 {
			t.Errorf("%d leaps", n.leaps())
		}
	})
}

func TestAFounderWithAWrongClockIsPutRight(t *testing.T) {
	play(t, []int{3, 10, 100}, func(t *testing.T, n *network, wrong time.Duration) {
		n.routers[0].wallError = wrong
		n.start(1)
		n.run(epoch)
		n.expectTime(t, 0)
	})
}

func TestMostClocksCarryTheMesh(t *testing.T) {
	play(t, []int{1, 2, 10, 100}, func(t *testing.T, n *network, wrong time.Duration) {
		n.start(1)
		n.run(epoch)
		for _, r := range n.routers[len(n.routers)*3/10:] {
			r.wallError = wrong
		}
		n.run(epoch)
		n.expectTime(t, wrong)
		if run := n.routers[0].Run(); len(n.routers) > 1 && wrong < -step && time.Duration(run.Lead)*time.Second < -wrong-step {
			t.Errorf("the leap back is not on record: %+v", run)
		}
	})
}

func TestClocksThatAreSetOneByOneCostFewLeaps(t *testing.T) {
	play(t, []int{33}, func(t *testing.T, n *network, wrong time.Duration) {
		for _, r := range n.routers {
			r.wallError, r.hidden = wrong, r.index >= 13
		}
		n.start(1)
		n.run(epoch / 4)
		for _, r := range n.routers {
			n.after(time.Duration(n.rng.Int64N(int64(epoch/3))), func() { r.wallError = 0 })
		}
		n.run(epoch)
		if n.expectTime(t, 0); n.leaps() > 2*len(n.routers) {
			t.Errorf("%d leaps", n.leaps())
		}
	})
}

func TestUnsetClocksAgreeAndThenTakeTheDate(t *testing.T) {
	play(t, []int{2, 10, 100}, func(t *testing.T, n *network, _ time.Duration) {
		for _, r := range n.routers {
			r.unset, r.gain = true, (n.rng.Float64()-0.5)*2e-4
		}
		n.start(1)
		n.run(10 * epoch)
		n.expectTime(t, n.routers[0].off())
		for _, r := range n.routers[len(n.routers)/2:] {
			r.unset, r.wallError = false, n.now-r.elapsed()
		}
		n.run(epoch)
		n.expectTime(t, 0)
	})
}

func TestManyFoundersComeToOneTime(t *testing.T) {
	play(t, []int{2, 10, 100}, func(t *testing.T, n *network, wrong time.Duration) {
		for _, r := range n.routers {
			r.wallError = time.Duration(n.rng.Float64() * float64(wrong))
		}
		n.start(len(n.routers))
		n.run(2 * epoch)
		leaps := n.leaps()
		n.run(30 * epoch)
		for _, r := range n.routers {
			if apart := r.off() - n.routers[0].off(); apart.Abs() > 2*r.aim() {
				t.Fatalf("router %d is %v from the first", r.index, apart)
			}
		}
		if n.leaps() > leaps {
			t.Errorf("%d more leaps", n.leaps()-leaps)
		}
	})
}

func TestASmallerSideGivesWay(t *testing.T) {
	play(t, []int{10, 100}, func(t *testing.T, n *network, wrong time.Duration) {
		n.start(1)
		n.run(epoch)
		cut := len(n.routers) / 5
		for _, r := range n.routers[:cut] {
			r.side, r.wallError = 1, wrong
		}
		n.run(6 * epoch)
		for _, r := range n.routers[:cut] {
			r.side = 0
		}
		n.run(epoch)
		n.expectTime(t, 0)
		for _, r := range n.routers[cut:] {
			if r.Leaps() != 0 {
				t.Errorf("router %d has leapt", r.index)
			}
		}
	})
}

func TestAnOutvotedClockIsNotGoneBackTo(t *testing.T) {
	play(t, []int{10}, func(t *testing.T, n *network, wrong time.Duration) {
		n.routers[8].wallError, n.routers[9].wallError = wrong, wrong
		n.start(1)
		n.run(4 * epoch)
		n.routers[8].side, n.routers[9].side = 1, 1
		n.run(20 * epoch)
		n.expectTime(t, 0)
	})
}

func TestOddRoutersOwnUpAndMisleadNobody(t *testing.T) {
	oddities := map[string]func(*router){
		"fast":        func(r *router) { r.gain = 0.1 },
		"slow":        func(r *router) { r.gain = -0.1 },
		"slow upload": func(r *router) { r.upload, r.unset = 5*time.Second, true },
	}
	for name, spoil := range oddities {
		t.Run(name, func(t *testing.T) {
			play(t, []int{4, 40}, func(t *testing.T, n *network, _ time.Duration) {
				odd := n.routers[1]
				spoil(odd)
				n.start(1)
				n.run(epoch / 2)
				leaps := n.leaps()
				n.expectHonesty(t)
				n.run(10 * epoch)
				if n.leaps() != leaps {
					t.Errorf("%d leaps", n.leaps()-leaps)
				}
				n.routers = append(n.routers[:1], n.routers[2:]...)
				n.expectTime(t, 0)
			})
		})
	}
}

func TestAPauseCostsNothing(t *testing.T) {
	play(t, []int{10}, func(t *testing.T, n *network, _ time.Duration) {
		n.start(1)
		n.run(epoch)
		n.expectHonesty(t)
		n.routers[0].pausedUntil, n.routers[5].pausedUntil = n.now+epoch/3, n.now+2*epoch
		n.run(3 * epoch)
		if n.expectTime(t, 0); n.leaps() != 0 {
			t.Errorf("%d leaps", n.leaps())
		}
	})
}

func TestARouterWhoseClocksStoodStillMovesAlone(t *testing.T) {
	play(t, []int{3, 40}, func(t *testing.T, n *network, wrong time.Duration) {
		n.start(1)
		n.run(epoch)
		r := n.routers[0]
		lost := wrong.Abs()
		r.offset, r.bounds, r.wallError = r.offset-lost, span{r.bounds.low - lost, r.bounds.high - lost}, -lost
		n.run(epoch / 2)
		leaps := 0
		if lost > step {
			leaps = 1
		}
		if n.expectTime(t, 0); n.leaps() != leaps || r.Leaps() != leaps {
			t.Errorf("%d leaps, %d of them its own", n.leaps(), r.Leaps())
		}
	})
}

func TestAnOutsiderSetsNobodysTime(t *testing.T) {
	n := newNetwork(1, 3)
	n.start(0)
	n.run(epoch)
	for _, r := range n.routers {
		if r.Synced() || r.Stamp(r.monotonic()) != NoStamp {
			t.Errorf("router %d gives the time", r.index)
		}
	}
	if n.bytes == 0 {
		t.Error("nobody has asked")
	}
}

// An envelope adds 33 bytes to a greeting, and docs/security.md lets a recording draw 64.
func TestAGreetingIsShort(t *testing.T) {
	n := newNetwork(1, 2)
	n.start(2)
	n.run(epoch)
	r := n.routers[0]
	r.wallError, n.bytes = 50*year, 0
	r.Receive(r.monotonic(), n.routers[1].addr(), 7, []byte{byte(wire.KindProbe), 1, 2, 3, 4, byte(search)}, false)
	if size := n.bytes - headerBytes; size <= 0 || size > 64-33 {
		t.Errorf("%d bytes", size)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{byte(wire.KindProbe), 1, 2, 3, 4, byte(help)})
	f.Add([]byte{byte(wire.KindWelcome), 0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 0xff, 9, 9, 9})
	f.Fuzz(func(t *testing.T, payload []byte) {
		n := newNetwork(1, 2)
		r := n.routers[0]
		r.Clock = New(Config{ID: 1 << 32, Epoch: epoch, Stopwatch: stopwatch.New(1, epoch)}, r, 0)
		r.Found(0)
		n.routers[1].side = 1
		r.Receive(0, n.routers[1].addr(), 2, payload, true)
		if r.Leaps() != 0 {
			t.Error("one packet has made a member leap")
		}
	})
}

func BenchmarkAStampedRoundTrip(b *testing.B) {
	n := newNetwork(1, 2)
	n.start(1)
	n.run(epoch)
	r, keeper := n.routers[1], n.routers[0]
	for b.Loop() {
		r.Observe(r.monotonic(), keeper.addr(), keeper.Stamp(keeper.monotonic()), r.monotonic()-time.Millisecond, 0)
		r.Tick(r.monotonic())
	}
}
