package envelope

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func TestARecordingIsNotBoundAtARouterThatBootsAtItsTime(t *testing.T) {
	a, b := pair()
	recording := [][]byte{a.seal(b, probe), a.seal(b, beat)}
	a.now += 100 * epoch
	b.restart()
	b.skew = -100 * epoch
	for _, datagram := range recording {
		b.take(a, datagram)
	}
	b.expect(t, "the recording", "unbound probe")
	a.send(b, probe)
	b.expect(t, "a live probe of the same sender", "unbound probe", "probe")
}

// afterAPowerCut has two routers whose time is back at that of a recording of packets to the second.
func afterAPowerCut(t *testing.T) (a, b *router, recording [][]byte, lived time.Time) {
	a, b = pair()
	recording = [][]byte{a.seal(b, probe), a.seal(b, beat)}
	a.now += 100 * epoch
	lived = b.at().Mesh
	for _, r := range []*router{a, b} {
		r.restart()
		r.skew = -100 * epoch
	}
	a.send(b, beat)
	b.expect(t, "a live peer", "beat")
	return a, b, recording, lived
}

func TestARecordingIsNotBoundInAMeshThatBootsAtItsTime(t *testing.T) {
	a, b, recording, lived := afterAPowerCut(t)
	b.SetLived(lived)
	for _, datagram := range recording {
		b.take(a, datagram)
	}
	b.expect(t, "the recording", "unbound probe")
	for i, asked := range []int{1, 0} {
		stranger := a.crowd(2, "10.0.%d.%d:9")[i]
		stranger.skew, b.sent = a.skew, 0
		stranger.send(b, beat)
		if b.expect(t, "a live stranger", "beat"); b.sent != asked {
			t.Errorf("stranger %d was asked %d times, want %d", i, b.sent, asked)
		}
		a.now += 101 * epoch
	}
}

// It has the same disk, clock and packets as a new router, to which the sender's packets are new.
func TestOpenARecordingIsNotBoundAtAWipedRouterInAMeshThatBootsAtItsTime(t *testing.T) {
	a, b, recording, _ := afterAPowerCut(t)
	var failure error
	if b.take(a, recording[0]); slices.Contains(b.got, "probe") {
		failure = fmt.Errorf("it was delivered as %v", b.got)
	}
	testenv.KnownBug(t, 65, failure)
}

func TestAProbeIsAnsweredWhateverTheClocksDifferBy(t *testing.T) {
	for skew := -3 * epoch; skew <= 3*epoch; skew += epoch / 23 {
		for phase := range 7 {
			a, b := pair()
			a.now, a.skew = a.now+time.Duration(phase)*epoch/7, skew
			if a.send(b, probe); !slices.Contains(b.got, "probe") {
				t.Fatalf("%v apart, the probe was delivered as %q", skew, b.got)
			}
			a.got = nil
			if b.send(a, welcome); len(a.got) != 1 {
				t.Fatalf("%v apart in phase %d, its answer was delivered as %q", skew, phase, a.got)
			}
		}
	}
}

// A stranger on a lossy line needs one more round trip at each meeting, and so more often fails to hand in.
func TestOpenAStrangersFirstDatagramNeedsNoRoundTripAfterAPowerCutOfAll(t *testing.T) {
	a, b := pair()
	b.SetLived(b.at().Mesh.Add(time.Hour))
	opened, err := b.Open(b.at(), Arrival{a.seal(b, beat), a.public, b.local})
	if err != nil {
		t.Fatal(err)
	}
	if len(opened.Deliveries) == 0 {
		err = errors.New("it is lost unless a question and its answer get through too")
	}
	testenv.KnownBug(t, 2581, err)
}
