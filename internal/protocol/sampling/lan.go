package sampling

import "tidepool.example/tidepool/internal/protocol/wire"

// In a mesh that runs over the internet, a private address means something only in the router's own LAN.
// A neighbour there reaches it whatever its NAT does. If it took that for proof that strangers can, every peer would pass on
// the port at which it alone sees the router, and those would fill all tables. journal/shared-addresses.md has the figures.

// With fewer than publicEnough live contacts at public addresses, those may be the hubs of a mesh that runs on private ones.
const publicEnough = 4

// One is enough if the router and its private contacts are no more than largestHome, and half of its side.
const largestHome = 8

func private(a wire.Address) bool { return a.AddrPort().Addr().IsPrivate() }

// reviewAddresses also voids a proof that came from a neighbour before the router knew the mesh.
func (s *Sampler) reviewAddresses() {
	public := 0
	for i, k := range s.contacts.all {
		if !silent(k) && !private(s.contacts.address(i)) {
			public++
		}
	}
	r := &s.reach
	home := s.Live() - public + 1
	amidHomes := public > 0 && home <= largestHome && 2*home <= s.smallSize()
	if r.amidPublic = public >= publicEnough && 2*public >= s.Live() || amidHomes; r.score > 0 && s.neighbour(r.provedBy) {
		r.score = 0
	}
}

// SetHeard says how many routers a mesh that has no count is known to have.
func (s *Sampler) SetHeard(routers int) { s.reach.heardOf = routers }

// smallSize is that of a small side, or 0.
func (s *Sampler) smallSize() int {
	if s.small() {
		return s.side.Size
	}
	return s.Uncounted()
}

// Uncounted is the size of a small mesh whose first count is overdue, or 0. Homes that mix apart may never get one, so the routers that have
// been heard of stand in for it. Any sooner, those of a private mesh may not have learnt of each other.
func (s *Sampler) Uncounted() int {
	if s.side.Size == 0 && s.reach.heardOf <= leastContacts && s.env.Now-s.env.Born > 2*s.env.Schedule.Part(1) {
		return s.reach.heardOf
	}
	return 0
}

func (s *Sampler) neighbour(a wire.Address) bool { return s.reach.amidPublic && private(a) }

// Local reports whether an address is of no use to other routers. If strangers can reach this one, its private addresses may be routed.
func (s *Sampler) Local(a wire.Address) bool { return s.neighbour(a) && !s.Dialable() }
