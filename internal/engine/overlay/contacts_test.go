package overlay

import (
	"net/netip"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

func newContacts(kin uint8) *Contacts {
	return &Contacts{env: new(env.New(1, env.Schedule{})), Kin: kin}
}

func contact(i int, kin uint8) wire.Contact {
	return wire.Contact{Addr: shared.AddressOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(i >> 8), byte(i)}), 7000)), Kin: kin}
}

func learnStrangers(c *Contacts, first, count int) {
	for i := range count {
		c.Learn(contact(first+i, 1))
	}
}

// Each three bytes learn or forget a contact. Their few values make one entry's bytes turn up across two others.
func FuzzContactsAreAPlainList(f *testing.F) {
	f.Add([]byte{0, 1, 1, 0, 0x55, 1, 0, 0x54, 1, 0, 0x55, 2, 2, 0x55, 0, 1, 1, 0, 0, 0x54, 0, 3, 0x55, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		c, want := newContacts(0), []wire.Contact{}
		for step := range slices.Chunk(script[:min(len(script)/3, maxContacts)*3], 3) {
			bits := step[1]
			addr := shared.AddressOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{bits >> 6, bits >> 4 & 3, bits >> 2 & 3, bits & 3}), 0x0101))
			if step[0]&2 != 0 {
				addr.IP[0] = 0x20
			}
			switch at := slices.IndexFunc(want, func(known wire.Contact) bool { return known.Addr == addr }); {
			case step[0]&1 != 0:
				c.Forget(addr)
				want = slices.DeleteFunc(want, func(known wire.Contact) bool { return known.Addr == addr })
				continue
			case at >= 0:
				want[at].Kin = max(want[at].Kin, step[2])
			default:
				want = append(want, wire.Contact{Addr: addr, Kin: step[2]})
			}
			c.Learn(wire.Contact{Addr: addr, Kin: step[2]})
		}
		if got := c.List(); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestStrangersDoNotCrowdOutKin(t *testing.T) {
	c := newContacts(9)
	for i := range kinContacts {
		c.Learn(contact(i, 9))
	}
	if learnStrangers(c, 100, 10_000); c.Known() != maxContacts || c.countKin(9) != kinContacts {
		t.Errorf("%d contacts, %d of them kin", c.Known(), c.countKin(9))
	}
	if offered := c.offer(9); len(offered) != wire.MaxContacts || offered[kinContacts/2-1].Kin != 9 {
		t.Errorf("kin are offered %v", offered)
	}
}

func TestASideThatIsShortKeepsHalfOfItsContacts(t *testing.T) {
	c := newContacts(0)
	learnStrangers(c, 0, maxContacts)
	before := c.List()
	c.Missing = true
	learnStrangers(c, 1000, 10_000)
	if kept := slices.DeleteFunc(c.List(), func(known wire.Contact) bool { return !slices.Contains(before, known) }); len(kept) != maxContacts/2 {
		t.Errorf("%d are kept", len(kept))
	}
}

func TestNextGoesRoundAllContacts(t *testing.T) {
	c, called := newContacts(0), map[wire.Address]bool{}
	learnStrangers(c, 0, maxContacts)
	for range maxContacts {
		addr, _ := c.Next()
		called[addr] = true
	}
	if len(called) != maxContacts {
		t.Errorf("%d were called", len(called))
	}
}
