package envelope

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// crowd makes routers at the addresses that a pattern gives for two bytes of their number.
func (w *world) crowd(count int, pattern string) []*router {
	routers := make([]*router, count)
	for i := range routers {
		addr := fmt.Sprintf(pattern, 1+i/250, 1+i%250)
		routers[i] = w.router(addr, addr)
	}
	return routers
}

// takeAll lets every sender's datagram arrive before any reply has come back, and returns how many were bound in the end.
func (r *router) takeAll(senders []*router, payload []byte) (bound int) {
	replies := make([][]byte, len(senders))
	for i, sender := range senders {
		opened, _ := r.Open(r.at(), Arrival{sender.seal(r, payload), sender.public, r.local})
		if replies[i] = r.SealReply(nil, r.at(), opened.Reply); len(opened.Deliveries) > 0 {
			replies[i] = r.seal(sender, welcome)
		}
	}
	r.got = nil
	for i, sender := range senders {
		sender.take(r, replies[i])
	}
	return len(r.got)
}

func TestRecordedWelcomesDrawNothing(t *testing.T) {
	a, b := pair()
	other := a.router("192.0.2.3:1", "192.0.2.3:1")
	a.skew = time.Hour
	if _, err := b.Open(b.at(), Arrival{a.seal(b, probe), a.public, b.local}); err != nil {
		t.Fatal(err)
	}
	greetings := [][]byte{b.seal(a, welcome), b.seal(a, welcome), other.seal(a, welcome)}
	other.seal(b, probe) // so it too is waiting for one from b
	for range 5 {
		for _, greeting := range greetings {
			a.take(b, greeting)
			other.take(b, greeting)
		}
		a.now += epoch
	}
	a.expect(t, "at the prober", "unbound welcome")
	if other.expect(t, "at another router"); a.sent != 1 || other.sent != 0 {
		t.Errorf("the prober replied %d times and another router %d", a.sent, other.sent)
	}
}

func TestAProbeIsDeliveredInFullThoughItsGreetingSetsTheClock(t *testing.T) {
	a, b := pair()
	a.skew = time.Hour
	if _, err := b.Open(b.at(), Arrival{a.seal(b, probe), a.public, b.local}); err != nil {
		t.Fatal(err)
	}
	a.skew = 0
	a.take(b, b.seal(a, welcome))
	b.expect(t, "after the vouch", "probe")
}

func TestAProbeIsDeliveredOnceWhicheverWayItIsBound(t *testing.T) {
	for _, skews := range [][2]time.Duration{{0, time.Hour}, {time.Hour, 0}} {
		a, b := pair()
		datagram := a.seal(b, probe)
		for _, b.skew = range skews {
			b.take(a, datagram)
		}
		if bound := slices.DeleteFunc(b.got, func(what string) bool { return what != "probe" }); len(bound) != 1 {
			t.Errorf("with the recipient's clock out by %v: %d deliveries", skews, len(bound))
		}
	}
}

func TestJoinersWithWrongClocksAllGetThroughOneContact(t *testing.T) {
	_, contact := pair()
	for wave := range 3 {
		joiners := contact.crowd(1000, "10.0.%d.%d:7440")
		for i, joiner := range joiners {
			joiner.skew = -time.Duration(1+i) * time.Hour
		}
		if through := contact.takeAll(joiners, probe); through != len(joiners) {
			t.Errorf("wave %d: %d got through", wave, through)
		}
	}
}

func TestStaleProbesShutNobodyOut(t *testing.T) {
	const epochs, perEpoch = 6, 600
	const all = epochs * perEpoch
	for name, c := range map[string]struct {
		pattern            string
		addresses, senders int
		limit              rate
	}{
		"one address":      {"10.9.%d.%d:9", 1, all, perSender},
		"one host":         {"10.8.8.8:%d%03d", all, all, perHost},
		"one IPv6 network": {"[2001:db8::%d:%d]:9", all, all, perHost},
		"forged addresses": {"10.1.%d.%d:9", all, 1, perSender},
	} {
		_, contact := pair()
		sources := contact.crowd(all, c.pattern)
		answered := 0
		for i := range all {
			source, recorded := sources[i%c.addresses], sources[i%c.senders]
			recorded.skew = -time.Hour
			if _, err := contact.Open(contact.at(), Arrival{recorded.seal(contact, probe), source.public, contact.local}); err == nil {
				answered++
			}
			if contact.now += epoch / perEpoch; i%10 == 0 {
				addr := fmt.Sprintf("10.9.1.1:%d", 100+i)
				joiner := contact.router(addr, addr)
				joiner.skew = time.Hour
				joiner.send(contact, probe)
				contact.expect(t, name, "unbound probe", "probe")
			}
		}
		if most := (savedEpochs + epochs) * int(c.limit); answered > most || answered < most-1 {
			t.Errorf("%s: %d were answered, want %d", name, answered, most)
		}
	}
}

func TestRecordingsOfHundredsOfProcessesSpareAJoinersFirstProbe(t *testing.T) {
	_, contact := pair()
	sources := contact.crowd(500, "10.0.%d.%d:9")
	for round, joiner := range contact.crowd(60, "10.1.%d.%d:9") {
		contact.now += epoch / 10
		for _, source := range sources {
			source.skew = -time.Hour
			_, _ = contact.Open(contact.at(), Arrival{source.seal(contact, probe), source.public, contact.local})
		}
		joiner.skew = time.Hour
		joiner.send(contact, probe)
		contact.expect(t, fmt.Sprint("round ", round), "unbound probe", "probe")
	}
}

func TestRecordingsFromEverywhereAreBoundedAndSpareARightClock(t *testing.T) {
	a, b := pair()
	answered := 0
	for _, source := range a.crowd(3*savedEpochs*int(inAll), "10.0.%d.%d:9") {
		source.skew = -time.Hour
		if _, err := b.Open(b.at(), Arrival{source.seal(b, slices.Repeat(beat, protocol.MaxPayload)), source.public, b.local}); err == nil {
			answered++
		}
	}
	if answered != savedEpochs*int(inAll) || b.held.bytes > maxHeldBytes {
		t.Errorf("%d were answered and %d bytes held", answered, b.held.bytes)
	}
	a.now += epoch + 1
	a.send(b, probe)
	if b.expect(t, "an honest probe", "probe"); b.held.bytes != 0 {
		t.Errorf("%d bytes are still held", b.held.bytes)
	}
}

func TestRecordingsCannotUseUpTheNonces(t *testing.T) {
	a, b := pair()
	a.skew, b.longs = time.Hour, longsForOutsiders
	a.send(b, probe)
	b.expect(t, "with half of them gone")
	a.skew, b.longs = 0, math.MaxUint32
	if datagram := b.seal(a, probe); len(datagram) > 0 {
		t.Errorf("with all gone it sealed %x", datagram)
	}
	a.send(b, probe)
	b.send(a, welcome)
	a.expect(t, "the reply to a bound probe", "welcome")
}

func TestNoNumberOfOthersLetsADatagramInAgain(t *testing.T) {
	for _, known := range []bool{false, true} {
		a, b := pair()
		if known {
			b.send(a, beat)
		}
		var recording [][]byte
		for i := range 200_000 {
			datagram := a.seal(b, beat)
			if b.take(a, datagram); i%100 == 0 && len(b.got) == 1 {
				recording = append(recording, datagram)
			} else if len(b.got) == 0 && i < 4000 {
				t.Fatalf("datagram %d was taken for a repeat", i)
			}
			b.got = nil
		}
		for range 20 {
			for _, datagram := range recording {
				b.take(a, datagram)
			}
			b.expect(t, "the recording")
			a.now += epoch / 7
			if a.now >= 10*epoch+epoch/2 {
				a.send(b, beat)
				b.expect(t, "after the flood's period", "beat")
			}
		}
	}
}

// The mixer is behind a port forward and its routers behind NAT, so nobody knows its own address.
func TestAMixersRoutersLoseNothingAndKeepToTheShortForm(t *testing.T) {
	w := &world{}
	mixer, routers := w.router("192.168.1.1:1", "192.0.2.1:1"), w.crowd(340, "10.0.%d.%d:7440")
	for _, r := range routers {
		r.local = netip.MustParseAddrPort("192.168.1.1:7440")
	}
	w.now = 10 * epoch
	full := slices.Repeat(beat, protocol.MaxPayload)
	if got := mixer.takeAll(routers, full); got != len(routers) {
		t.Fatalf("%d first datagrams of %d were delivered", got, len(routers))
	}
	for round := range 50 {
		w.now += epoch / 15 * time.Duration(1+round%2)
		for _, r := range routers {
			mixer.got, r.got = nil, nil
			up := r.seal(mixer, beat)
			mixer.take(r, up)
			down := mixer.seal(r, beat)
			if r.take(mixer, down); len(up) != ShortBytes+1 || len(down) != ShortBytes+1 || len(mixer.got) != 1 || len(r.got) != 1 {
				t.Fatalf("round %d: %d and %d bytes gave %q and %q", round, len(up), len(down), mixer.got, r.got)
			}
		}
	}
}

// FuzzSealed sends what only a member could, in every way that it can arrive.
func FuzzSealed(f *testing.F) {
	for _, first := range []byte{vouch, ask, tell, byte(wire.KindProbe), byte(wire.KindWelcome)} {
		for _, size := range []int{1, len(name{}), VouchBytes} {
			f.Add(slices.Repeat([]byte{first}, size), int64(0), true)
			f.Add(slices.Repeat([]byte{first}, size), int64(-60*8760*time.Hour), false)
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte, skew int64, known bool) {
		if len(payload) == 0 {
			return
		}
		a, b := pair()
		if b.skew = time.Duration(skew); known {
			b.send(a, probe)
		}
		datagram := a.seal(b, payload)
		b.take(a, datagram)
		b.got, b.sent = nil, 0
		if b.take(a, datagram); len(b.got) > 0 || b.sent > 0 {
			t.Errorf("a repeat gave %q and %d replies", b.got, b.sent)
		}
	})
}

func TestNoNumberOfDatagramsMakesANewOneARepeat(t *testing.T) {
	for _, senders := range []int{1, 2000} {
		_, hub := pair()
		crowd := hub.crowd(senders, "10.0.%d.%d:7440")
		for i := range 200_000 / min(senders, 2) {
			if crowd[i%senders].send(hub, beat); len(hub.got) == 0 {
				t.Fatalf("of %d senders, datagram %d was taken for a repeat", senders, i)
			}
			hub.got = nil
		}
	}
}

func TestNoNumberOfSendersLetsADatagramInAgain(t *testing.T) {
	_, hub := pair()
	senders := hub.crowd(2*exactRuns, "10.0.%d.%d:7440")
	var recording [][]byte
	for _, sender := range senders {
		recording = append(recording, sender.seal(hub, beat))
	}
	for _, want := range []int{len(senders), 0} {
		for i, datagram := range recording {
			hub.take(senders[i], datagram)
		}
		if len(hub.got) > want || len(hub.got) < want-2 { // the filter may err
			t.Errorf("%d were delivered, want %d", len(hub.got), want)
		}
		hub.got = nil
	}
}

// The joiner's line loses the greetings of its first probes.
func TestRecordingsGetNoMoreTurnsThanAJoinersRetries(t *testing.T) {
	const steps = 240
	for _, recorded := range []int{25, 100, 500} {
		allowance := NewAllowance(epoch)
		turns := make([]int, recorded+1)
		for step := range 12 * steps {
			for sender := range turns {
				isJoiner := sender == recorded
				from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(sender >> 8), byte(sender)}), 9)
				tries := !isJoiner || step%(steps/8) == 7
				if tries && allowance.Spend(time.Duration(step)*epoch/steps, from, protocol.NodeID(sender+1)) && step >= 6*steps {
					turns[sender]++
				}
			}
		}
		if fair := 6 * min(8, int(inAll)/len(turns)); turns[recorded] < fair*2/3 {
			t.Errorf("amid recordings of %d processes the joiner had %d turns in six epochs, and its share is %d", recorded, turns[recorded], fair)
		}
	}
}

func TestABoxIsWornLongBeforeItsNoncesEnd(t *testing.T) {
	a, b := pair()
	if a.longs = longsForOutsiders - 1; a.Worn() {
		t.Error("it is worn too soon")
	}
	if a.send(b, probe); !a.Worn() {
		t.Error("it is not worn")
	}
	a.send(b, probe)
	b.expect(t, "until it is replaced", "probe", "probe")
}
