package envelope

import (
	"errors"
	"net/netip"
	"testing"
	"testing/cryptotest"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const step = epoch / 16

func seatsBox(step time.Duration, key mesh.Key) *Box {
	return NewBox(&mesh.File{Name: "lantern", Epoch: epoch, Engine: mesh.Seats, Step: step}, []mesh.Key{key})
}

func TestRoutersTalkOnlyUnderOneEngineAndStep(t *testing.T) {
	for name, c := range map[string]struct {
		from, to *Box
		long     error
	}{
		"the default, spelt out": {seatsBox(mesh.Seats.DefaultStep(epoch), keyA), seatsBox(0, keyA), nil},
		"to seats":               {box(keyA), seatsBox(epoch/2, keyA), ErrOtherFormat},
		"from seats":             {seatsBox(epoch/2, keyA), box(keyA), ErrOtherFormat},
		"the longest step":       {seatsBox(epoch/2, keyA), seatsBox(step, keyA), OtherStepError{epoch / 2}},
		"the shortest step":      {seatsBox(epoch/mesh.MaxSteps, keyA), seatsBox(step, keyA), OtherStepError{epoch / mesh.MaxSteps}},
		"another key as well":    {seatsBox(epoch/2, keyB), seatsBox(step, keyA), ErrWrongKey},
	} {
		a, b := pair()
		a.Box, b.Box = c.from, c.to
		for range 2 { // the second comes in the same tick, after the search
			if _, err := b.Open(b.at(), Arrival{a.seal(b, probe), a.public, b.local}); !errors.Is(err, c.long) {
				t.Errorf("%s: a probe: %v", name, err)
			}
		}
		_, err := b.Open(b.at(), Arrival{a.SealFor(nil, a.at(), b.public, b.id, beat), a.public, b.local})
		if (err == nil) != (c.long == nil) {
			t.Errorf("%s: a short datagram: %v", name, err)
		}
	}
}

// keeperAndCrowd makes a keeper that does not know its public address, and routers that have never heard from it.
func keeperAndCrowd(routers int) (*router, []*router) {
	w := &world{}
	keeper, crowd := w.router("192.168.1.1:7440", "198.51.100.1:7440"), w.crowd(routers, "10.0.%d.%d:7440")
	for _, r := range append(crowd, keeper) {
		r.Box = seatsBox(step, keyA)
	}
	return keeper, crowd
}

// passesPlainly reports whether a payload for a process is delivered from one short datagram, which draws no other.
func passesPlainly(from, to *router, scratch []byte) bool {
	datagram := from.SealFor(scratch[:0], from.at(), to.public, to.id, beat)
	opened, err := to.Open(to.at(), Arrival{datagram, from.public, to.local})
	return err == nil && len(datagram) == ShortBytes+len(beat) && opened.Reply == Reply{} && len(opened.Deliveries) == 1 && opened.Deliveries[0].Bound
}

// So large a crowd spills into the filter of marks, which takes a new datagram for a repeat a few times in a million. Process ids decide which, so they are seeded.
func TestAKeepersCrowdCostsNoGreetingAndNoDrop(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	const each, steps = 1000, 24
	keeper, crowd := keeperAndCrowd(8 * each) // all are new in every step of a period
	scratch := make([]byte, 64)
	for s := range steps {
		for i := range 3 * each {
			keeper.now += step / (3 * each)
			if r := crowd[s%8*each+i%each]; !passesPlainly(r, keeper, scratch) || !passesPlainly(keeper, r, scratch) {
				t.Fatalf("round trip %d of step %d", i, s)
			}
		}
	}
}

func TestAKeeperThatIsDialedByAddressAsksForItOnce(t *testing.T) {
	keeper, crowd := keeperAndCrowd(1000)
	for _, r := range crowd {
		keeper.now += step / 1000
		keeper.take(r, r.SealFor(nil, r.at(), keeper.public, wire.Anyone, beat))
	}
	if len(keeper.got) != len(crowd) || keeper.sent != 1 {
		t.Errorf("%d were delivered, after %d questions", len(keeper.got), keeper.sent)
	}
}

// BenchmarkKeepersRoundTrip times both ends.
func BenchmarkKeepersRoundTrip(b *testing.B) {
	keeper, crowd := keeperAndCrowd(1000)
	scratch := make([]byte, 64)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		keeper.now += step / 1000
		if r := crowd[i%len(crowd)]; !passesPlainly(r, keeper, scratch) || !passesPlainly(keeper, r, scratch) {
			b.Fatal("round trip", i)
		}
	}
}

func BenchmarkJunkUnderSeats(b *testing.B) {
	keeper, _ := keeperAndCrowd(0)
	junk := Arrival{seatsBox(step, keyB).sealLong(nil, someTick, somewhere, make([]byte, 500)), netip.AddrPort{}, keeper.local}
	for b.Loop() {
		keeper.now += time.Millisecond
		if _, err := keeper.Open(keeper.at(), junk); !errors.Is(err, ErrWrongKey) {
			b.Fatal(err)
		}
	}
}
