package envelope

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// beat stands for every kind of message that the envelope does not know.
var probe, welcome, beat = []byte{byte(wire.KindProbe)}, []byte{byte(wire.KindWelcome)}, []byte{0x7f}

var kindNames = map[byte]string{probe[0]: "probe", welcome[0]: "welcome", beat[0]: "beat"}

// world is the true time of some routers.
type world struct{ now time.Duration }

// router is a Box whose peers see it at public. It answers an unbound probe, as the protocol does.
type router struct {
	*Box
	*world
	local, public netip.AddrPort
	born, skew    time.Duration
	got           []string
	sent          int
}

func (w *world) router(local, public string) *router {
	r := &router{Box: box(keyA), world: w, local: netip.MustParseAddrPort(local), public: netip.MustParseAddrPort(public), born: w.now}
	r.inStep = true // it has met some peer; one that restarts has not
	return r
}

func pair() (a, b *router) {
	w := &world{}
	a, b = w.router("192.0.2.1:1", "192.0.2.1:1"), w.router("192.0.2.2:1", "192.0.2.2:1")
	w.now = 10 * epoch
	return a, b
}

func (r *router) restart() { r.Box, r.born = box(keyA), r.now }

func (r *router) at() Moment {
	return Moment{r.now - r.born, time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC).Add(r.now + r.skew)}
}

func (r *router) seal(to *router, payload []byte) []byte {
	return r.Seal(nil, r.at(), to.public, payload)
}

func (r *router) send(to *router, payload []byte) { to.take(r, r.seal(to, payload)) }

func (r *router) take(from *router, datagram []byte) {
	opened, err := r.Open(r.at(), Arrival{datagram, from.public, r.local})
	if err != nil {
		return
	}
	var replies [][]byte
	for _, d := range opened.Deliveries {
		what := kindNames[d.Payload[0]]
		if !d.Bound {
			what = "unbound " + what
		}
		if r.got = append(r.got, what); what == "unbound probe" {
			replies = append(replies, r.seal(from, welcome))
		}
	}
	if reply := r.SealReply(nil, r.at(), opened.Reply); len(reply) > 0 {
		replies = append(replies, reply)
	}
	for _, reply := range replies {
		r.sent++
		from.take(r, reply)
	}
}

func (r *router) expect(t *testing.T, when string, want ...string) {
	t.Helper()
	if !slices.Equal(r.got, want) {
		t.Errorf("%s: got %q, want %q", when, r.got, want)
	}
	r.got = nil
}

func TestBothFormsOutlastASlowLineAndThenExpire(t *testing.T) {
	for _, known := range []bool{false, true} {
		for phase := time.Duration(0); phase < 2*epoch; phase += epoch / 7 {
			for delay, want := range map[time.Duration]int{-epoch / 2: 1, 0: 1, epoch: 1, 2 * epoch: 0, -epoch: 0, 2048 * epoch: 0} {
				a, b := pair()
				if a.now += phase; known {
					b.send(a, beat)
				}
				datagram := a.seal(b, beat)
				a.now += delay
				if b.take(a, datagram); len(b.got) != want || (len(datagram) == ShortBytes+1) != known {
					t.Errorf("%d bytes at %v, %v late: got %q", len(datagram), phase, delay, b.got)
				}
			}
		}
	}
}

func TestOnlyTheNamedOneOfTwoRoutersAtAnAddressReadsADatagram(t *testing.T) {
	a, heard := pair()
	named := a.router("192.168.1.2:1", heard.public.String())
	heard.send(a, beat)
	datagram := a.SealFor(nil, a.at(), named.public, named.ID(), beat)
	heard.take(a, datagram)
	heard.expect(t, "at the one last heard from there")
	named.take(a, datagram)
	if named.expect(t, "at the named one", "beat"); len(datagram) != ShortBytes+len(beat) {
		t.Errorf("it takes %d bytes", len(datagram))
	}
}

func TestARecordingIsWorthNothing(t *testing.T) {
	for _, known := range []bool{false, true} {
		a, b := pair()
		other := a.router("192.0.2.3:1", "192.0.2.3:1")
		if a.now += epoch; known {
			b.send(a, beat)
		}
		datagram := a.seal(b, beat)
		other.take(a, datagram) // as if from a, who answers any question
		other.expect(t, "at another router")
		b.take(a, datagram)
		b.expect(t, "the original", "beat")
		for range 20 {
			b.take(other, datagram)
			a.now += epoch / 20
		}
		if b.expect(t, "from another address"); b.sent > 0 {
			t.Error("a repeat was answered")
		}
		b.restart()
		b.take(a, datagram)
		b.expect(t, "after a restart")
	}
}

func TestADamagedCopyDoesNotBlockTheOriginal(t *testing.T) {
	for _, known := range []bool{false, true} {
		a, b := pair()
		if known {
			b.send(a, beat)
		}
		datagram := a.seal(b, beat)
		for bit := range 8 * len(datagram) {
			damaged := slices.Clone(datagram)
			damaged[bit/8] ^= 1 << (bit % 8)
			b.take(a, damaged)
		}
		b.expect(t, "the damaged copies")
		b.take(a, datagram)
		b.expect(t, "the original", "beat")
	}
}

func TestReorderedAndRepeatedDatagramsAreDeliveredOnce(t *testing.T) {
	for _, known := range []bool{false, true} {
		a, b := pair()
		if known {
			b.send(a, beat)
		}
		const sent = 1000
		var datagrams [][]byte
		for range sent {
			datagram := a.seal(b, beat)
			datagrams = append(datagrams, datagram, datagram, datagram)
			a.now += epoch / 2 / sent
		}
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(datagrams)) {
			b.take(a, datagrams[i])
		}
		if len(b.got) != sent {
			t.Errorf("%d deliveries of %d datagrams", len(b.got), sent)
		}
	}
}

func TestARouterLearnsItsPublicAddressesAndLosesNothing(t *testing.T) {
	a, b := pair()
	for port := range uint16(3 * maxNames) {
		b.public = netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), 100+port)
		a.send(b, beat)
		b.expect(t, "at a new address", "beat")
		stranger, asked := a.router("10.0.0.1:1", "203.0.113.1:9"), b.sent
		stranger.send(b, beat)
		if b.expect(t, "from the next stranger", "beat"); b.sent != asked {
			t.Error("it asked again")
		}
	}
	b.public = netip.MustParseAddrPort("[2001:db8::1]:7440")
	a.send(b, probe)
	b.expect(t, "a probe at a new address", "unbound probe", "probe")
}

func TestAClockThatIsYearsOutGetsItsProbeThrough(t *testing.T) {
	a, b := pair()
	a.send(b, beat)
	b.send(a, beat)
	a.restart()
	a.skew, a.got, b.got = -87600*time.Hour, nil, nil
	a.send(b, probe)
	b.expect(t, "the seed", "unbound probe", "probe")
	a.expect(t, "the joiner", "unbound welcome")
	answer := b.seal(a, welcome)
	for range 2 {
		a.take(b, answer)
	}
	a.expect(t, "the full Welcome", "unbound welcome")
}

func TestOnlyAProbeThatIsFreshAndMeantHereIsVouchedFor(t *testing.T) {
	a, b := pair()
	other := a.router("192.0.2.3:1", "192.0.2.3:1")
	a.skew = time.Hour
	recording := a.seal(b, probe)
	other.take(a, recording)
	other.expect(t, "at another router", "unbound probe")
	a.now += 2 * epoch
	b.take(a, recording)
	b.expect(t, "after a delay", "unbound probe")
}

func TestARetryReachesARestartedPeer(t *testing.T) {
	a, b := pair()
	b.send(a, beat)
	b.restart()
	a.send(b, probe)
	b.expect(t, "at once", "unbound probe", "probe")
	b.restart()
	for range 2 {
		a.now += epoch / 7
		a.send(b, beat)
	}
	b.expect(t, "within two tries", "beat")
}

func TestAProberThatLacksTheNewKeyCanTell(t *testing.T) {
	a, b := pair()
	b.SetKeys([]mesh.Key{keyB, keyA})
	a.send(b, probe)
	if _, err := a.Open(a.at(), Arrival{b.seal(a, welcome), b.public, a.local}); !errors.Is(err, ErrWrongKey) {
		t.Errorf("the reply gave %v", err)
	}
}
