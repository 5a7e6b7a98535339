package sampling

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// With leastContacts, each router of a scattered 5% of the mesh knows 13 others of it and is known by as many.
	leastContacts = 256
	// MostContacts lets every router of a mesh of 500 know every other, and some that have left.
	MostContacts = 640
	// keptKin are never evicted for another region's, so that a region that is cut off finds itself.
	keptKin     = 32
	maxSilences = 1<<4 - 1
	// spareContacts beyond a quarter over the count may be routers that have left.
	spareContacts = 32
)

// contact is 8 bytes, since a router holds hundreds.
type contact struct {
	// ip is an IPv4 address, or an index into contacts.wide.
	ip   uint32
	port uint16
	kin  uint8
	// state holds the flags below, and in its low bits the probes sent since the router was last heard.
	state uint8
}

const (
	isWide = 1 << 7
	// isMet is set once either router has probed the other.
	isMet = 1 << 6
	// isAwaited is set while one probe is out to a contact that was answering.
	isAwaited = 1 << 5
)

func (k contact) silences() uint8 { return k.state & maxSilences }

// contacts are the addresses of routers that strangers can reach. None is forgotten
// while there is room, so that the sides of a cut of any length meet again.
type contacts struct {
	all  []contact
	wide [][16]byte
	free []uint32 // places in wide
}

func (t *contacts) address(i int) wire.Address {
	k := t.all[i]
	if k.state&isWide != 0 {
		return wire.Address{IP: t.wide[k.ip], Port: k.port}
	}
	a := wire.Address{IP: [16]byte{10: 0xff, 11: 0xff}, Port: k.port}
	binary.BigEndian.PutUint32(a.IP[12:], k.ip)
	return a
}

func (t *contacts) find(a wire.Address) int {
	ip, narrow := binary.BigEndian.Uint32(a.IP[12:]), a.Is4()
	for i, k := range t.all {
		if narrow && k.ip == ip && k.port == a.Port && k.state&isWide == 0 ||
			!narrow && k.state&isWide != 0 && k.port == a.Port && t.wide[k.ip] == a.IP {
			return i
		}
	}
	return -1
}

// put stores a contact at i, which may be one past the end.
func (t *contacts) put(i int, c wire.Contact) {
	if i == len(t.all) {
		if i == cap(t.all) {
			t.all = append(make([]contact, 0, i+max(min(i, leastContacts/2), 8)), t.all...)
		}
		t.all = t.all[:i+1]
	} else if t.all[i].state&isWide != 0 {
		t.free = append(t.free, t.all[i].ip)
	}
	k := contact{ip: binary.BigEndian.Uint32(c.Addr.IP[12:]), port: c.Addr.Port, kin: c.Kin}
	if !c.Addr.Is4() {
		if len(t.free) == 0 {
			t.free, t.wide = append(t.free, uint32(len(t.wide))), append(t.wide, [16]byte{})
		}
		k.ip, k.state, t.free = t.free[len(t.free)-1], isWide, t.free[:len(t.free)-1]
		t.wide[k.ip] = c.Addr.IP
	}
	t.all[i] = k
}

func (t *contacts) remove(i int) {
	if t.all[i].state&isWide != 0 {
		t.free = append(t.free, t.all[i].ip)
	}
	t.all = slices.Delete(t.all, i, i+1)
}

func (t *contacts) count(is func(contact) bool) (n int) {
	for _, k := range t.all {
		if is(k) {
			n++
		}
	}
	return n
}

func silent(k contact) bool { return k.silences() > 0 }

func answering(k contact) bool { return k.state&isMet != 0 && !silent(k) }

// draw returns a random contact that fits, or -1.
func (t *contacts) draw(r *rand.Rand, fits func(contact) bool) int {
	if len(t.all) == 0 {
		return -1
	}
	for range 8 {
		if i := r.IntN(len(t.all)); fits(t.all[i]) {
			return i
		}
	}
	start := r.IntN(len(t.all))
	for step := range t.all {
		if i := (start + step) % len(t.all); fits(t.all[i]) {
			return i
		}
	}
	return -1
}

// Learn adds the address of a router that strangers can reach.
func (s *Sampler) Learn(a wire.Address) { s.learn(wire.Contact{Addr: a}) }

// learn returns the place of a contact, which it adds if it is new.
func (s *Sampler) learn(c wire.Contact) (i int, isNew bool) {
	t := &s.contacts
	if !c.Addr.Valid() || c.Addr == s.self {
		return -1, false
	}
	if i = t.find(c.Addr); i >= 0 {
		return i, false
	}
	if i = len(t.all); i >= s.capacity() {
		i = s.victim()
	} else {
		s.spread(c)
	}
	if i >= 0 {
		t.put(i, c)
	}
	return i, i >= 0
}

// capacity falls from MostContacts to leastContacts as the usual size grows from 625 to 1,560.
func (s *Sampler) capacity() int {
	if s.side.Usual == 0 {
		return leastContacts
	}
	return min(max(400_000/s.side.Usual, leastContacts), MostContacts)
}

// small reports whether the table can hold the whole mesh.
func (s *Sampler) small() bool { return s.side.Usual > 0 && s.side.Usual <= s.capacity() }

// Outgrown reports whether there are more contacts than a mesh of some size explains.
func (s *Sampler) Outgrown(size int) bool { return len(s.contacts.all) > size+size/4+spareContacts }

// victim is the contact to evict: a silent one, unless the silent may be the far side of a cut.
func (s *Sampler) victim() int {
	t := &s.contacts
	spareKin := s.side.Kin != 0 && t.count(func(k contact) bool { return k.kin == s.side.Kin && !silent(k) }) <= keptKin
	spareSilent := s.side.Partition && 4*t.count(silent) <= 3*len(t.all)
	if !spareSilent {
		if i := t.draw(s.env.Rand, func(k contact) bool { return k.silences() > 1 }); i >= 0 {
			return i
		}
	}
	return t.draw(s.env.Rand, func(k contact) bool { return (!spareSilent || !silent(k)) && (!spareKin || k.kin != s.side.Kin) })
}

// sample adds contacts until there are want, first some of one kin. A joiner's large sample has
// silent ones, since they may be the far side of a cut, and so has any for which too few are alive.
func (s *Sampler) sample(into []wire.Contact, want int, kin uint8) []wire.Contact {
	t := &s.contacts
	if len(t.all) == 0 {
		return into
	}
	// A small side that is short, or has not been counted since it lost links, passes them on however long the cut has lasted, unless they would crowd out the living.
	longLost := (s.side.Partition || s.search.urgent && !s.search.counted) && s.small() && !s.Outgrown(s.side.Usual)
	scarce := s.Live() < fewContacts
	ofKin := len(into) + (want-len(into)+1)/2
	for _, kinOnly := range []bool{true, false} {
		start := s.env.Rand.IntN(len(t.all))
		for step := 0; step < len(t.all) && len(into) < want && (!kinOnly || kin != 0 && len(into) < ofKin); step++ {
			i := (start + step) % len(t.all)
			if s.Local(t.address(i)) {
				continue
			}
			if k := t.all[i]; (!silent(k) || scarce || want > fewContacts && (longLost || k.silences() < maxSilences)) && (kin != 0 && k.kin == kin) == kinOnly {
				into = append(into, wire.Contact{Addr: t.address(i), Kin: k.kin})
			}
		}
	}
	return into
}

// Contacts lists all contacts, for saving. Those that were heard last come first.
func (s *Sampler) Contacts() []wire.Contact {
	all := make([]wire.Contact, len(s.contacts.all))
	for i, k := range s.contacts.all {
		all[i] = wire.Contact{Addr: s.contacts.address(i), Kin: k.kin}
	}
	front := 0
	for _, a := range s.recent {
		if i := slices.IndexFunc(all, func(c wire.Contact) bool { return c.Addr == a }); i >= 0 {
			all[front], all[i] = all[i], all[front]
			front++
		}
	}
	return all
}

// Live is the number of contacts that are thought to be alive.
func (s *Sampler) Live() int { return len(s.contacts.all) - s.contacts.count(silent) }

// Count is the number of contacts.
func (s *Sampler) Count() int { return len(s.contacts.all) }

// Answering is the number that have been heard since they were last probed.
func (s *Sampler) Answering() int { return s.contacts.count(answering) }

// FallenSilent counts those of the unanswering that this process has lately had a reply from.
func (s *Sampler) FallenSilent() (silent int) {
	for _, replier := range s.Repliers() {
		if i := s.contacts.find(replier); i >= 0 && s.contacts.all[i].silences() > 1 {
			silent++
		}
	}
	return silent
}

// Unanswering counts the contacts that have left more than one probe unanswered. A single one may be on its way.
func (s *Sampler) Unanswering() int {
	return s.contacts.count(func(k contact) bool { return k.silences() > 1 })
}
