package overlay

import (
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// maxContacts leaves one router in 500,000 of a side that holds 5% without a contact on it.
	maxContacts = 256
	// kinContacts are kept for the router's own locality, which may be far smaller.
	kinContacts = 24
	// fewContacts is the size of a mesh in which every router should know every other, able or not.
	fewContacts = wire.MaxContacts
	// slowestRefresh, in epochs, replaces a quarter of the contacts while about 1% of the routers leave.
	slowestRefresh = 12
)

// Contacts are a random sample of the mesh's addresses. They are only needed when a router has lost its seat, or a ring looks for others.
type Contacts struct {
	env *env.Env
	// Kin is the router's own.
	Kin uint8
	// Missing is set while the router's side is short of routers. Half of the contacts are then kept, since only they can show a heal.
	Missing bool

	list   book
	cursor int
	// The next refresh comes gap after the last, and was for a ring of size.
	refreshedAt, gap time.Duration
	size             uint32
}

// Known is how many there are.
func (c *Contacts) Known() int { return c.list.len() }

// List returns a copy of them all.
func (c *Contacts) List() []wire.Contact { return c.run(0, c.Known()) }

// Sample draws up to so many that stand together.
func (c *Contacts) Sample(most int) []wire.Contact {
	return c.run(c.env.Rand.IntN(max(c.Known(), 1)), min(most, c.Known()))
}

func (c *Contacts) run(first, length int) []wire.Contact {
	run := make([]wire.Contact, length)
	for i := range run {
		run[i] = c.list.at((first + i) % c.Known())
	}
	return run
}

// Few reports whether the router knows so few that any address is worth having.
func (c *Contacts) Few() bool { return c.Known() < fewContacts }

// Learn takes in some contacts, at the cost of random others.
func (c *Contacts) Learn(contacts ...wire.Contact) {
	for _, contact := range contacts {
		if !contact.Addr.Valid() {
			continue
		}
		switch at := c.list.index(contact.Addr); {
		case at >= 0:
			contact.Kin = max(c.list.kin(at), contact.Kin)
			c.list.set(at, contact)
		case c.Known() < maxContacts:
			c.list.set(c.Known(), contact)
		default:
			c.replace(contact)
		}
	}
}

func (c *Contacts) replace(contact wire.Contact) {
	among := maxContacts
	if c.Missing {
		among /= 2
	}
	at := c.env.Rand.IntN(among)
	if c.Kin == 0 || c.list.kin(at) != c.Kin || contact.Kin == c.Kin || c.countKin(c.Kin) > kinContacts {
		c.list.set(at, contact)
	}
}

// Forget drops an address, as one that has turned out to be the router's own.
func (c *Contacts) Forget(addr wire.Address) {
	if at := c.list.index(addr); at >= 0 {
		c.list.delete(at)
	}
}

// Next is NextOfAll, but one turn in three is for the router's kin, which is most likely to be on its side of a cut.
func (c *Contacts) Next() (addr wire.Address, ok bool) {
	if !c.Few() && c.env.Rand.IntN(3) == 0 {
		if kin := c.sampleKin(c.Kin, 1); len(kin) > 0 {
			return kin[0].Addr, true
		}
	}
	return c.NextOfAll()
}

// NextOfAll goes round all contacts.
func (c *Contacts) NextOfAll() (addr wire.Address, ok bool) {
	if c.Known() == 0 {
		return addr, false
	}
	if c.cursor == 0 {
		c.cursor = c.env.Rand.IntN(maxContacts)
	}
	c.cursor++
	return c.list.at(c.cursor % c.Known()).Addr, true
}

// appendKin appends the places of a kin's contacts, each of which fits a byte.
func (c *Contacts) appendKin(places []uint8, kin uint8) []uint8 {
	for i := range c.Known() {
		if kin != 0 && c.list.kin(i) == kin {
			places = append(places, uint8(i))
		}
	}
	return places
}

func (c *Contacts) countKin(kin uint8) int {
	return len(c.appendKin(make([]uint8, 0, maxContacts), kin))
}

func (c *Contacts) sampleKin(kin uint8, most int) (drawn []wire.Contact) {
	for _, at := range env.Sample(c.env, c.appendKin(make([]uint8, 0, maxContacts), kin), most) {
		drawn = append(drawn, c.list.at(int(at)))
	}
	return drawn
}

// offer draws the contacts to give to a router of some kin.
func (c *Contacts) offer(kin uint8) []wire.Contact {
	if c.Known() <= wire.MaxContacts {
		return c.List()
	}
	same := c.sampleKin(kin, kinContacts/2)
	return append(same, c.Sample(wire.MaxContacts-len(same))...)
}

// Refresh asks a keeper for contacts, ever more seldom, and sooner again when the ring has grown.
// A router that is short of kin asks one of those as well.
func (n *Net) Refresh(keeper Route, size uint32) {
	c, e := &n.Contacts, n.env
	if size > c.size+c.size/fewContacts*8 {
		c.gap = min(c.gap, e.Period)
	}
	if c.gap != 0 && e.Since(c.refreshedAt) < c.gap {
		return
	}
	c.refreshedAt, c.size = e.Now, size
	if c.gap = 2 * max(c.gap, e.Period/2); c.Known() >= min(int(size)/2, maxContacts*3/4) {
		c.gap = min(4*c.gap, slowestRefresh*e.Epoch/2+e.Within(slowestRefresh*e.Epoch))
	}
	// The smaller a mesh, the likelier it is that all routers of a side have just moved, and know only each other's former addresses.
	c.gap = min(c.gap, e.Part(3)*time.Duration(1+size/wire.MaxContacts))
	n.Tell(keeper, &wire.WantContacts{Kin: c.Kin})
	if kin := c.countKin(c.Kin); c.Known() == maxContacts && kin > 0 && kin < kinContacts/2 {
		n.Tell(Direct(wire.Peer{Addr: c.sampleKin(c.Kin, 1)[0].Addr}), &wire.WantContacts{Kin: c.Kin})
	}
}
