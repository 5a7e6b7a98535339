package overlay

import (
	"slices"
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

	list   []wire.Contact
	cursor int
	// The next refresh comes gap after the last, and was for a ring of size.
	refreshedAt, gap time.Duration
	size             uint32
}

// List returns them all. It is valid until the next call of Learn.
func (c *Contacts) List() []wire.Contact { return c.list }

// Few reports whether the router knows so few that any address is worth having.
func (c *Contacts) Few() bool { return len(c.list) < fewContacts }

// Learn takes in some contacts, at the cost of random others.
func (c *Contacts) Learn(contacts ...wire.Contact) {
	for _, contact := range contacts {
		at := slices.IndexFunc(c.list, func(known wire.Contact) bool {
			return known.Addr.Port == contact.Addr.Port && known.Addr == contact.Addr
		})
		switch {
		case !contact.Addr.Valid():
		case at >= 0:
			c.list[at].Kin = max(c.list[at].Kin, contact.Kin)
		case len(c.list) < maxContacts:
			c.list = append(c.list, contact)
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
	if c.Kin == 0 || c.list[at].Kin != c.Kin || contact.Kin == c.Kin || len(c.ofKin(c.Kin)) > kinContacts {
		c.list[at] = contact
	}
}

// Forget drops an address, as one that has turned out to be the router's own.
func (c *Contacts) Forget(addr wire.Address) {
	c.list = slices.DeleteFunc(c.list, func(known wire.Contact) bool { return known.Addr == addr })
}

// Next goes round all contacts. One turn in three is for the router's kin, which is most likely to be on its side of a cut.
func (c *Contacts) Next() (addr wire.Address, ok bool) {
	if len(c.list) == 0 {
		return addr, false
	}
	if !c.Few() && c.env.Rand.IntN(3) == 0 {
		if kin := env.Sample(c.env, c.ofKin(c.Kin), 1); len(kin) > 0 {
			return kin[0].Addr, true
		}
	}
	if c.cursor == 0 {
		c.cursor = c.env.Rand.IntN(maxContacts)
	}
	c.cursor++
	return c.list[c.cursor%len(c.list)].Addr, true
}

func (c *Contacts) ofKin(kin uint8) (same []wire.Contact) {
	for _, contact := range c.list {
		if kin != 0 && contact.Kin == kin {
			same = append(same, contact)
		}
	}
	return same
}

// offer draws the contacts to give to a router of some kin.
func (c *Contacts) offer(kin uint8) []wire.Contact {
	if len(c.list) <= wire.MaxContacts {
		return c.list
	}
	same := env.Sample(c.env, c.ofKin(kin), kinContacts/2)
	return append(same, env.Sample(c.env, c.list, wire.MaxContacts-len(same))...)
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
	if c.gap = 2 * max(c.gap, e.Period/2); len(c.list) >= min(int(size)/2, maxContacts*3/4) {
		c.gap = min(4*c.gap, slowestRefresh*e.Epoch/2+e.Within(slowestRefresh*e.Epoch))
	}
	n.Tell(keeper, &wire.WantContacts{Kin: c.Kin})
	if kin := c.ofKin(c.Kin); len(c.list) == maxContacts && len(kin) > 0 && len(kin) < kinContacts/2 {
		n.Tell(Direct(wire.Peer{Addr: env.Sample(e, kin, 1)[0].Addr}), &wire.WantContacts{Kin: c.Kin})
	}
}
