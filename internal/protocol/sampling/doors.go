package sampling

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A gateway masquerades its own packets too, so peers may know it only by ports that are open towards one address of theirs, and shut when that changes.
// Its door is its public address with the port that it listens on. Probes name that port, and whoever sees one come from another tries it.

const (
	// The latest mostDoors are kept, and each is tried in doorTries slots.
	mostDoors, doorTries = 16, 4
	// A router that loses a link knocks up to doorKnocks times at the latest knockedDoors that have answered, since it may be the one that has moved.
	doorKnocks, knockedDoors = 3, 3
)

type doors struct {
	// all has the latest first.
	all []door
	// knockAt is when the next knocks are due, and restEnd when another lost link may call for more.
	knockAt, restEnd time.Duration
}

type door struct {
	addr wire.Address
	// tries and knocks are those that are left.
	tries, knocks uint8
	open          bool
}

// SetPort says on which port the router listens.
func (s *Sampler) SetPort(port uint16) { s.port = port }

// portToTell is 0 in a large mesh, where a router that has moved finds others among its contacts at once.
func (s *Sampler) portToTell() uint16 {
	if s.small() {
		return s.port
	}
	return 0
}

func (d *doors) find(a wire.Address) int {
	return slices.IndexFunc(d.all, func(k door) bool { return k.addr == a })
}

// note takes a probe's source and the port that it names. A door that has never answered gives way first.
// No gateway is on loopback: another port there is a relay's, such as the demo's, and not to be bypassed.
func (d *doors) note(from wire.Address, port uint16) {
	if port == 0 || port == from.Port || from.AddrPort().Addr().IsLoopback() {
		return
	}
	k := door{addr: wire.Address{IP: from.IP, Port: port}, tries: doorTries}
	if i := d.find(k.addr); i >= 0 {
		k = d.all[i]
		d.all = slices.Delete(d.all, i, i+1)
	}
	if d.all = slices.Insert(d.all, 0, k); len(d.all) <= mostDoors {
		return
	}
	last := mostDoors
	for i := 1; i <= mostDoors; i++ {
		if !d.all[i].open {
			last = i
		}
	}
	d.all = slices.Delete(d.all, last, last+1)
}

// noteDoor takes a reply. It makes a contact of a door, whoever is behind it, and reports whether that was knocked at.
func (s *Sampler) noteDoor(from wire.Address, m *wire.Welcome) (knocked bool) {
	i := s.doors.find(from)
	if i < 0 {
		return false
	}
	k := &s.doors.all[i]
	knocked = k.knocks > 0
	k.open, k.tries, k.knocks = true, 0, 0
	s.learn(wire.Contact{Addr: from, Kin: m.Kin})
	return knocked
}

// tryDoor probes one in a slot. A side that is short keeps trying the latest, whose probes may have met a cut.
func (s *Sampler) tryDoor() {
	d := &s.doors
	if len(d.all) == 0 || s.env.Congested() || s.env.Rationed() {
		return
	}
	if i := slices.IndexFunc(d.all, func(k door) bool { return k.tries > 0 }); i >= 0 {
		d.all[i].tries--
		s.probeAside(d.all[i].addr, 0)
	} else if k := d.all[0]; !k.open && s.side.Partition && s.search.walkDue {
		s.probeAside(k.addr, 0)
	}
}

// beginKnocking is for a router that has lost a link.
func (s *Sampler) beginKnocking() {
	d, left := &s.doors, knockedDoors
	if s.env.Now < d.restEnd {
		return
	}
	for i := range d.all {
		if k := &d.all[i]; left > 0 && (k.open || k.tries > 0) {
			k.knocks, left, d.restEnd = doorKnocks, left-1, s.env.Now+s.env.Schedule.SlotLength()/2
		}
	}
}

func (s *Sampler) stepKnocks() {
	d, e := &s.doors, s.env
	if !slices.ContainsFunc(d.all, func(k door) bool { return k.knocks > 0 }) || !e.Every(&d.knockAt, e.Patience()) {
		return
	}
	for i := range d.all {
		if k := &d.all[i]; k.knocks > 0 {
			if k.knocks--; !e.Congested() && !e.Rationed() {
				s.probeAside(k.addr, 0)
			}
		}
	}
}
