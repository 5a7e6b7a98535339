package seat

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// leadsNamed in one reply leave a way on if most are dead.
	leadsNamed = 4
	// maxAsked bounds the questions that are remembered, so as not to repeat them.
	maxAsked = 64
)

// question is a Find or Directions that has lately gone to a router.
type question struct {
	to   wire.ID
	kind wire.Kind
	at   time.Duration
}

// fresh reports whether a router has not just been sent a message of some kind, and notes that it is now.
func (s *Seat) fresh(to wire.ID, kind wire.Kind) bool {
	s.asked = slices.DeleteFunc(s.asked, func(q question) bool { return s.env.Since(q.at) > s.net.Timeout()*3/2 })
	if to == s.env.ID || slices.ContainsFunc(s.asked, func(q question) bool { return q.to == to && q.kind == kind }) {
		return false
	}
	s.asked = append(s.asked[max(len(s.asked)+1-maxAsked, 0):], question{to, kind, s.env.Now})
	return true
}

// Prompt reports whether Directions answer a Find that has only just been sent.
func (s *Seat) Prompt(echo uint16) bool { return echo != 0 && s.env.Trip(echo) < s.env.Blur() }

// find asks a router for the way to an id. A search pays for that itself.
func (s *Seat) find(to overlay.Route, target wire.ID) {
	if to.Addr.Valid() && (s.search != nil || s.net.AffordCall()) {
		s.net.Tell(to, &wire.Find{Target: target, Sent: s.env.Stamp(), Searching: s.search != nil})
	}
}

// follow is find for a lead, which may be dead and be named again and again.
func (s *Seat) follow(lead wire.Peer, target wire.ID) {
	if lead.Addr.Valid() && s.fresh(lead.ID, wire.KindFind) && (s.search == nil || s.net.Spend(0)) {
		s.find(s.net.WayToNamed(lead), target)
	}
}

// anyOwn draws an id that the router's seat has. A keeper that looks for it finds any rival for a part of its routers.
func (s *Seat) anyOwn() wire.ID {
	if s.Role() != Keeper {
		return s.env.ID
	}
	return s.env.ID ^ wire.ID(s.env.Rand.Uint64())&^s.Home.Current.Path.Mask()
}

// OnFind answers a Find.
func (s *Seat) OnFind(from overlay.Route, m *wire.Find) {
	s.keepCompany(from)
	reply := s.directions(m.Target)
	if reply.Echo = m.Sent; m.Target != from.ID {
		reply.Target = m.Target
	}
	if m.Table && s.office != nil {
		reply.Leads = s.share()
	}
	if m.Searching {
		if reply.Wait = s.admit(from.ID); reply.Wait != 0 {
			reply.Home, reply.Leads, reply.Keeps = wire.Home{}, nil, false
		}
	}
	s.net.Tell(from, reply)
}

// Direct answers a message that has come to the wrong router.
func (s *Seat) Direct(to overlay.Route) {
	if s.fresh(to.ID, wire.KindDirections) {
		s.net.Tell(to, s.directions(to.ID))
	}
}

func (s *Seat) directions(target wire.ID) *wire.Directions {
	m := &wire.Directions{Questions: s.router.Questions(), Ring: s.ring(), Home: s.HomeOf(target), Keeps: s.Role() == Keeper, Stranded: s.stranded()}
	if !m.Home.Newest().Covers(target) {
		m.Leads = s.nearest(target, leadsNamed)
	}
	lead, hasLead := s.Lead()
	if m.Kept = hasLead || s.env.Since(s.homeAt) < s.env.Period+s.env.Blur(); hasLead {
		m.Leads = append(m.Leads, lead.Peer)
	}
	return m
}

// OnDirections takes what another router says of its seat and ring. Only a reply shows that it hears this one, so only a reply is acted on.
func (s *Seat) OnDirections(from overlay.Route, m *wire.Directions) {
	m.Home.Locate(from.Peer)
	if m.Echo != 0 {
		s.net.NoteTrip(s.env.Trip(m.Echo))
		if s.NoteLate(from.ID, s.env.Trip(m.Echo), 0) { // its ring may be from before a pause
			return
		}
		s.keepCompany(from)
		if s.env.Trip(m.Echo) > s.env.Part(4) { // its ring and seat may be long gone
			return
		}
	}
	if inMesh := m.Home.Current.Exists() || len(m.Leads) > 0; inMesh {
		s.Joined = true
	}
	if m.Echo != 0 && s.search != nil && s.net.Few() { // it may lose this router before it has a seat
		s.net.Refresh(from, m.Ring.Size)
	}
	if related(&s.Home, &m.Home) {
		s.hearOfHome(from.ID, &m.Home)
	}
	if m.Echo != 0 && !ring.Kin(m.Ring, s.ring()) && s.compare(m.Ring) > 0 {
		s.rivalAt = s.env.Now
	}
	if m.Wait != 0 {
		s.await(m.Wait)
		return
	}
	if s.Role() == Keeper {
		s.meet(from, m)
	}
	if s.Role() != Keeper {
		s.seek(from, m)
	}
}

// OnForeign takes Directions from a router that this one cannot share a ring with. They only show that the line works, so a silence can be believed.
func (s *Seat) OnForeign(from overlay.Route, m *wire.Directions) {
	if s.Role() == Keeper && s.Prompt(m.Echo) {
		s.office.repair.replied(from)
	}
}

// meet is OnDirections for a keeper.
func (s *Seat) meet(from overlay.Route, m *wire.Directions) {
	mine, theirs := &s.Home.Current, &m.Home.Current
	firsthand, kin := m.Keeps && m.Home.Has(from.ID), ring.Kin(m.Ring, s.ring())
	order := s.compare(m.Ring)
	if kin {
		order = cmp.Or(standing(m.Stranded, s.stranded()), order)
	}
	if s.Prompt(m.Echo) {
		s.office.repair.replied(from)
	}
	if m.Echo != 0 && kin {
		s.office.repair.hearOf(m.Ring, from)
	}
	switch rival := firsthand && !related(&s.Home, &m.Home) && (!kin || mine.Overlaps(theirs)); {
	case !m.Keeps:
		s.forgetNeighbor(from.ID)
	case rival && cmp.Or(order, seniority(theirs, mine)) < 0:
		s.Direct(from)
		return
	case rival && m.Echo != 0:
		s.resign(from, "it has met "+theirs.String())
		return
	case rival:
		if s.fresh(from.ID, wire.KindFind) {
			s.find(from, s.anyOwn())
		}
		return
	case firsthand && m.Echo != 0 && opposite(s.env.ID, mine, from.ID, theirs):
		s.Answered(from)
		s.hearOfSibling(m)
	}
	for _, lead := range leadsOf(m) {
		if lead.ID != from.ID && !s.Home.Has(lead.ID) {
			s.pursue(lead, m, kin)
		}
	}
}

// pursue notes a keeper that another router has named, and asks it if it may be a rival, or end a silence.
func (s *Seat) pursue(lead wire.Peer, m *wire.Directions, kin bool) {
	path := s.Home.Newest().Path
	level := path.Level(s.env.ID, lead.ID)
	if kin {
		s.note(lead)
	}
	switch target := cmp.Or(m.Target, s.env.ID); {
	case related(&s.Home, &m.Home) && level < len(path) && !s.office.repair.silent(path[level]):
	case !kin || level == len(path):
		s.follow(lead, s.anyOwn())
	case s.office.repair.silent(path[level]):
		s.follow(lead, s.env.ID^wire.Bit(path[level]))
	case s.Home.Current.Covers(target) && !ring.Same(m.Ring, s.ring()) && m.Echo != 0 && s.nearer(lead.ID, m, target):
		s.follow(lead, target)
	}
}

// nearer reports whether a lead is a step toward a target: the keeper of a router that is none, or the first that a keeper names.
func (s *Seat) nearer(lead wire.ID, m *wire.Directions, target wire.ID) bool {
	if !m.Keeps {
		return m.Home.Current.Exists() && m.Home.Current.Keepers[int(target&0xff)%len(m.Home.Current.Keepers)].ID == lead
	}
	return len(m.Leads) > 0 && m.Leads[min(1, len(m.Leads)-1)].ID == lead
}

// leadsOf lists the keepers that Directions name.
func leadsOf(m *wire.Directions) []wire.Peer {
	leads := slices.Clone(m.Leads)
	for _, k := range m.Home.Newest().Keepers {
		leads = append(leads, k.Peer())
	}
	return leads
}

// standing orders two seats by whether they can still act.
func standing(aStranded, bStranded bool) int {
	switch {
	case aStranded == bStranded:
		return 0
	case aStranded:
		return -1
	}
	return 1
}

// seniority orders two seats of one ring that claim the same routers. The one that had them first holds, and else the later Config.
func seniority(a, b *wire.Config) int {
	return cmp.Or(cmp.Compare(b.Claimed, a.Claimed), cmp.Compare(a.From, b.From), cmp.Compare(a.Tag(), b.Tag()))
}

// opposite reports whether two keepers hold the two halves of one level.
func opposite(a wire.ID, ofA *wire.Config, b wire.ID, ofB *wire.Config) bool {
	level := ofA.Path.Level(a, b)
	return level < min(len(ofA.Path), len(ofB.Path)) && ofA.Path[:level+1] == ofB.Path[:level+1]
}
