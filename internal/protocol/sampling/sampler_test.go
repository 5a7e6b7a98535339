package sampling

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

type nowhere struct{}

func (nowhere) Send(netip.AddrPort, wire.NodeID, []byte) {}

func contactAt(port int) wire.Contact {
	return wire.Contact{Addr: wire.AddressOf(netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(port)))}
}

// samplerOf knows some contacts, on ports from 1.
func samplerOf(side Side, contacts int) Sampler {
	e := env.New(1, time.Minute, nowhere{}, time.Hour)
	var saved []wire.Contact
	for port := range contacts {
		saved = append(saved, contactAt(port+1))
	}
	return resumed(&e, side, saved)
}

// resumed is a member if it has contacts.
func resumed(e *env.Env, side Side, saved []wire.Contact) Sampler {
	s := New(e, side, saved)
	if len(saved) > 0 {
		s.Join()
	}
	return s
}

func TestARouterIsAloneOnlyInAnEpochWithoutAReply(t *testing.T) {
	const before, during = -time.Second, 10 * time.Second
	for name, c := range map[string]struct {
		heard  wire.Message
		at     time.Duration // from the epoch's start
		probes int
		alone  bool
	}{
		"a reply before the epoch":     {&wire.Welcome{}, before, quietProbes, true},
		"too few probes since":         {&wire.Welcome{}, before, quietProbes - 1, false},
		"a reply in the epoch":         {&wire.Welcome{}, during, heardProbes, false},
		"a beat that has heard it":     {&wire.Beat{HeardYou: true}, during, heardProbes, false},
		"a beat across a one-way cut":  {&wire.Beat{}, during, heardProbes, true},
		"a probe across a one-way cut": {&wire.Probe{}, during, heardProbes, true},
		"a check across a one-way cut": {&wire.Check{}, during, heardProbes, true},
		"a probe over a bad line":      {&wire.Probe{}, during, heardProbes - 1, false},
	} {
		s := samplerOf(Side{Size: 11, Usual: 11}, 10)
		start := s.env.Now + time.Minute
		s.env.Now = start + c.at
		s.Heard(c.heard)
		for i := range c.probes {
			s.Probe(contactAt(i%10+1).Addr, 0)
		}
		s.asked = math.MaxUint16
		if s.env.Now = start + time.Minute; s.Deserted() != c.alone {
			t.Errorf("after %s, alone should be %v", name, c.alone)
		}
	}
}

func TestOnlyASmallMeshPassesNewsOnAndOnlyForTwoSlots(t *testing.T) {
	link, joiner := contactAt(1).Addr, contactAt(9000)
	for _, c := range []struct {
		size, contacts int
		told           bool
	}{{20, 19, true}, {20, MostContacts, true}, {2000, leastContacts, false}} {
		s := samplerOf(Side{Size: c.size, Usual: c.size}, c.contacts)
		for slot := range 3 {
			s.OnBeat(link, &wire.Beat{News: []wire.Contact{joiner}})
			if got := slices.Contains(s.News(link), joiner); got != (c.told && slot < 2) || len(s.News(joiner.Addr)) > 0 {
				t.Errorf("%+v: slot %d has the news %v", c, slot, s.News(link))
			}
			s.BeginSlot(0)
		}
	}
}

// probed counts the datagrams for one address.
type probed struct {
	addr  wire.Address
	count int
}

func (p *probed) Send(to netip.AddrPort, _ wire.NodeID, _ []byte) {
	if to == p.addr.AddrPort() {
		p.count++
	}
}

// probesOfASilentSeed counts those that one router of a side sends in some slots.
func probesOfASilentSeed(size, slots int, private bool) int {
	seed := probed{addr: contactAt(7440).Addr}
	e := env.New(1, time.Minute, &seed, time.Hour)
	s := resumed(&e, Side{Size: size, Usual: size}, []wire.Contact{contactAt(1)})
	if s.SetSeeds([]wire.Address{seed.addr}); private {
		s.SetPrivateSeeds([]wire.Address{seed.addr})
	}
	for range slots {
		s.BeginSlot(e.Schedule.SlotAt(e.Mesh()))
		e.Now += e.Schedule.SlotLength()
		s.Step(false, func() wire.Address { return wire.Address{} })
	}
	return seed.count
}

func TestASilentSeedIsRetriedForEverButNotFlooded(t *testing.T) {
	const slots = 1000
	for size, want := range map[int][2]int{3: {slots - 2, slots + 2}, 40: {slots / 20, slots / 5}, 4_000_000: {1, 2}} {
		if sent := probesOfASilentSeed(size, slots, false); sent < want[0] || sent > want[1] {
			t.Errorf("one of %d routers sent it %d probes in %d slots, want %v", size, sent, slots, want)
		}
	}
}

func TestASeedThatNoOtherRouterKnowsIsWaitedFor(t *testing.T) {
	const slots = 3 * ownRecalls
	for size, want := range map[int]int{80: slots, 4_000_000: ownRecalls} {
		if sent := probesOfASilentSeed(size, slots, true); sent < want-2 || sent > want+2 {
			t.Errorf("one of %d routers sent it %d probes in %d slots, want %d", size, sent, slots, want)
		}
	}
}

func TestTheContactLostLastIsNotLostAmongTheDead(t *testing.T) {
	const contacts, slots = 600, 100
	side, lost := Side{Size: 4, Usual: 4}, contactAt(contacts/2)
	before := samplerOf(side, contacts)
	before.heard(lost)
	sent := probed{addr: lost.Addr}
	e := env.New(1, time.Minute, &sent, time.Hour)
	restarted := resumed(&e, side, before.Contacts())
	for port := range contacts {
		restarted.Probe(contactAt(port+1).Addr, 0)
	}
	for slot := range slots {
		sent.count = 0
		restarted.BeginSlot(e.Schedule.SlotAt(e.Mesh()))
		e.Now += e.Schedule.SlotLength()
		if restarted.Step(true, func() wire.Address { return wire.Address{} }); sent.count == 0 {
			t.Fatalf("it was not probed in slot %d", slot)
		}
	}
}

func TestASeedThatLeadsBackIsLeftAloneAndThenTriedAgain(t *testing.T) {
	balancer := probed{addr: contactAt(7440).Addr}
	e := env.New(1, time.Minute, &balancer, time.Hour)
	s := New(&e, Side{}, nil)
	s.SetSeeds([]wire.Address{balancer.addr})
	var probedAt []time.Duration
	for since := time.Duration(0); since < 2*time.Minute; since += 5 * time.Second {
		e.Now = time.Hour + since
		if s.Step(true, func() wire.Address { return wire.Address{} }); balancer.count > len(probedAt) {
			probedAt = append(probedAt, since)
			s.OnOwnProbe(balancer.addr)
		}
	}
	if want := []time.Duration{0, firstRest, 3 * firstRest}; s.Joined() || !slices.Equal(probedAt, want) {
		t.Errorf("joined is %v, and it probed at %v, want %v", s.Joined(), probedAt, want)
	}
}
