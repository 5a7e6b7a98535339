// Package seat decides who keeps which routers.
//
// A router is Lost, or Seated, or a Keeper. Keepers choose their successors by majority, and split a seat that has grown (renewal.go).
// A seat that is short of keepers merges with its siblings in the same way (merge.go).
// When that fails they claim routers without consent: one keeper founds its seat anew, or a seat takes over the silent side of a bit (repair.go).
// Two seats that claim one router meet, and one resigns (meet.go). A router that has lost its seat searches for it (search.go).
//
// No count depends on any of this going well. A claim changes the ring's shape, and package ring then refuses until the shape has held.
package seat

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
)

// Router is what a Seat needs of the rest of its router.
type Router interface {
	// Ring is as of its newest outcome.
	Ring() wire.Ring
	// Questions go with Directions.
	Questions() wire.Questions
	// Synced reports whether it is on mesh time. Until then only Probe reaches anybody.
	Synced() bool
	Probe(to wire.Address)
	// Founding says that it is about to found a ring, and must take its own time if it has no other.
	Founding()
	// Moved says that it has found a seat that is not the successor of its last, in the ring of the keeper that has just replied.
	Moved(to wire.Ring)
	// Dropped says that its seat has taken over all beyond a bit, and Resigned that it has ceased to be a keeper at once.
	Dropped(bit byte)
	Resigned()
}

// Role is a router's part in its seat.
type Role uint8

// The roles.
const (
	Lost Role = iota
	Seated
	Keeper
)

// Seat is one router's view of its seat.
type Seat struct {
	env    *env.Env
	net    *overlay.Net
	router Router

	Home wire.Home
	// Member is set if the router has been part of the mesh. Only then may it found a ring.
	Member bool
	// Young is set until an epoch has counted a new router. No side can miss it yet, so it leaves the founding of a ring to others.
	Young bool
	// WasOpen is set if strangers could dial an earlier process. After a power cut all dial each other, and none can find that out.
	WasOpen bool
	// Turn is the mesh file's. Largest is the most routers that the router has known the mesh to have.
	Turn    int
	Largest uint32
	// Seeds are tried beside the contacts.
	Seeds []wire.Address
	// Joined is set once a member has answered, or the router has founded a ring. Unfounded is set if others have answered before that.
	Joined, Unfounded bool

	// homeAt is when a keeper of Home last acted as that.
	homeAt time.Duration
	// rivalAt is when a ring was last heard of that should take this one in.
	rivalAt time.Duration
	slow    slowLines
	// founded is set from founding a ring until its first pass has ended.
	founded bool
	// forsworn are the tags of the Configs that it has last left, by a claim or by resigning. It still belongs to such a seat, until its fellows resign too or replace it.
	forsworn [4]uint32
	search   *search // nil unless it is searching
	office   *office // nil unless it is a keeper, is about to be, or just was
	// company are the last routers that a search has heard, until a ring of several has settled.
	// On a small side they are few, and each is far likelier than a contact to lead to a keeper.
	company   []overlay.Route
	door      door
	asked     []question
	lookoutAt time.Duration
	testAt    time.Duration
}

// office is what only a keeper has.
type office struct {
	table table
	// heirs are the successors of the Config that it last helped to end.
	heirs   []wire.Config
	renewal renewal
	repair  repair
	merger  *merger // nil unless the seat is short of keepers
	// until is the last pass for which it is needed.
	until wire.Pass
	// A new keeper asks the old ones for their tables.
	tableAsks int
	tableAt   time.Duration
	// sweepAt is when it may next call contacts for want of an acknowledgement.
	sweepAt time.Duration
}

// New is the Seat of a router that has none.
func New(e *env.Env, net *overlay.Net, router Router) *Seat {
	return &Seat{env: e, net: net, router: router, homeAt: env.LongAgo, rivalAt: env.LongAgo, slow: slowLines{until: env.LongAgo}}
}

// Role is the router's.
func (s *Seat) Role() Role {
	switch {
	case s.Keeps(&s.Home.Current) || s.Keeps(&s.Home.Next):
		return Keeper
	case s.Home.Current.Exists():
		return Seated
	}
	return Lost
}

// Step does what is due.
func (s *Seat) Step() {
	e := s.env
	if next := &s.Home.Next; next.Exists() && e.Mesh >= e.Closes(next.From-1) {
		s.Home = wire.Home{Current: *next}
	}
	if last := len(s.asked) - 1; last >= 0 && e.Since(s.asked[last].at) > e.Blur() {
		s.asked = nil
	}
	if s.Role() == Lost {
		s.Worry()
	}
	s.testLine()
	if s.search != nil {
		s.stepSearch()
	} else {
		s.lookOut()
	}
	switch o := s.office; {
	case s.Role() == Keeper:
		o.until = e.Current() + 2
		s.fetchTable()
		s.stepMerger()
		s.stepRenewal()
	case o != nil && e.Current() > o.until:
		s.office = nil
	}
}

// settle makes a seat the router's own.
func (s *Seat) settle(home wire.Home) {
	if s.Home, s.Joined = home, true; s.Role() != Keeper {
		return
	}
	if s.search = nil; s.office == nil {
		s.env.Tracef("becomes a keeper of %v", *home.Newest())
		s.office = &office{}
	}
	s.office.tableAsks = 0
}

// Acknowledged takes what a keeper says with the acknowledgement of an entry for its own seat, in time or not.
func (s *Seat) Acknowledged(from wire.Peer, home *wire.Home) {
	if home != nil {
		home.Locate(from)
		s.hearOfHome(from.ID, home)
	}
	if s.Home.Has(from.ID) {
		s.homeAt, s.search = s.env.Now, nil
	}
}

// hearOfHome takes a keeper's word on the router's own seat.
func (s *Seat) hearOfHome(from wire.ID, home *wire.Home) {
	switch {
	case !home.Newest().Covers(s.env.ID):
	case s.Role() == Keeper:
		s.inherit(&home.Current)
		s.inherit(&home.Next)
		s.widen(from, home.Newest())
	case related(&s.Home, home):
		if home.Newest().From >= s.Home.Newest().From {
			s.settle(*home)
		}
	case s.Home.Has(from) || s.search != nil && s.search.lead.ID == from:
		s.move(*home, wire.Ring{})
	}
}

// inherit takes a Config if it succeeds the router's newest. Only one that has been committed is ever sent.
func (s *Seat) inherit(c *wire.Config) {
	if newest := s.Home.Newest(); c.Covers(s.env.ID) && c.Parent == newest.Tag() {
		s.settle(wire.Home{Current: *newest, Next: *c})
	}
}

// Keeps reports whether the router is a keeper under a Config.
func (s *Seat) Keeps(c *wire.Config) bool {
	return c.Has(s.env.ID) && (s.forsworn[0] == 0 || !slices.Contains(s.forsworn[:], c.Tag()))
}

// forswear has the router never keep its present Configs again. Two that are left of a seat would else take turns to claim it, and to resign to the other.
func (s *Seat) forswear() {
	if s.Home.Current.Exists() {
		s.forsworn = [...]uint32{s.Home.Current.Tag(), s.Home.Next.Tag(), s.forsworn[0], s.forsworn[1]}
	}
}

func (s *Seat) move(home wire.Home, r wire.Ring) {
	s.env.Tracef("moves to %v", *home.Newest())
	s.homeAt = s.env.Now
	s.settle(home)
	s.router.Moved(r)
}

// Knows reports whether a seat is the router's own, at most a renewal apart.
func (s *Seat) Knows(home *wire.Home) bool { return related(&s.Home, home) }

// related reports whether two homes are one seat, at most a renewal apart.
func related(a, b *wire.Home) bool {
	for _, x := range [...]*wire.Config{&a.Current, &a.Next} {
		for _, y := range [...]*wire.Config{&b.Current, &b.Next} {
			if xTag, yTag := x.Tag(), y.Tag(); xTag != 0 && yTag != 0 && (xTag == yTag || x.Parent == yTag || y.Parent == xTag) {
				return true
			}
		}
	}
	return false
}

// HomeOf is the seat of one of this keeper's routers, with the successor that will have it.
func (s *Seat) HomeOf(id wire.ID) wire.Home {
	if s.office == nil || s.Home.Newest().Covers(id) {
		return s.Home
	}
	for _, heir := range s.office.heirs {
		switch {
		case !heir.Covers(id):
		case heir.Parent == s.Home.Current.Tag():
			return wire.Home{Current: s.Home.Current, Next: heir}
		case heir.Parent == s.Home.Current.Parent && s.env.Current() <= heir.From+2:
			return wire.Home{Current: heir}
		}
	}
	return s.Home
}

// ring is what the router says of its ring. One that it has just founded has yet to show that it works.
func (s *Seat) ring() wire.Ring {
	if s.founded {
		return wire.Ring{}
	}
	return s.router.Ring()
}

// Concluded says that the router has a new outcome.
func (s *Seat) Concluded() {
	s.founded, s.Largest = false, max(s.Largest, s.router.Ring().Size)
	if r := s.router.Ring(); r.Run != 0 && r.Size > 1 && s.search == nil {
		s.company = nil
	}
}

// Rivalled reports whether the router's ring cannot be sure that it is a side: it has lately heard of one that should take it in,
// or it is a small part of the mesh behind a queue, where the rest may only be slow.
func (s *Seat) Rivalled() bool {
	if s.net.Queued() && s.router.Ring().Size < s.Largest/8 {
		s.rivalAt = s.env.Now
	}
	return s.env.Since(s.rivalAt) < s.env.Part(8) || s.env.Now < s.slow.until
}

// compare is ring.Compare of another's ring with the router's own.
func (s *Seat) compare(theirs wire.Ring) int {
	return ring.Compare(s.env.Schedule, theirs, s.ring(), s.env.Current())
}

// Found begins a ring of one seat, which has every router.
func (s *Seat) Found() {
	s.env.Tracef("founds a ring")
	s.router.Founding()
	s.Member, s.founded, s.office = true, true, nil
	s.claim("")
}

// claim makes the router the only keeper of a new line.
func (s *Seat) claim(path wire.Path) {
	e := s.env
	s.forswear()
	s.settle(wire.Home{Current: wire.Config{
		Keepers: []wire.Keeper{{ID: e.ID}}, Path: path, Line: e.Rand.Uint32(), From: e.Current() - e.Passes(e.Part(4)), Claimed: e.Current(),
	}})
	s.office.renewal, s.office.heirs, s.office.repair.stranded = renewal{}, nil, false
	s.router.Moved(wire.Ring{})
}

// resign gives up the office at once, and tells the other keepers whom to ask.
func (s *Seat) resign(winner overlay.Route, why string) {
	s.env.Tracef("resigns from %v: %s", s.Home.Current, why)
	fellows := s.fellows()
	s.forswear()
	s.Home, s.office, s.founded = wire.Home{}, nil, false
	s.Worry()
	s.search.takeLead(winner, 0, s.env.Now)
	s.router.Resigned()
	for _, fellow := range fellows {
		s.Direct(overlay.Direct(fellow))
	}
}

// fellows are the other keepers of the present Config.
func (s *Seat) fellows() (peers []wire.Peer) {
	for _, k := range s.Home.Current.Keepers {
		if k.ID != s.env.ID {
			peers = append(peers, k.Peer())
		}
	}
	return peers
}

// Forget drops all that is dated in passes, as when mesh time has leapt.
func (s *Seat) Forget() {
	s.Home, s.office, s.search, s.founded, s.door = wire.Home{}, nil, nil, false, door{}
}
