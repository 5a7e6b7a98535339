package seat

import (
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// widestSweep is the most contacts that one round calls. Ten such rounds call all.
	widestSweep = 24
	// wantedReplies in a round are enough to pass the word of a keeper on. More would only load the machines that all are searching from.
	wantedReplies = 3
	// sweepReserve of the budget is left to follow leads.
	sweepReserve = 12
	// followed is how many of the leads in one reply are asked.
	followed = 2
	// One call in probeEvery is a probe, which also reaches a router on another time. One in seedEvery goes to a seed.
	probeEvery, seedEvery = 4, 16
	// maxCompany is about how many contacts answer on a side that holds 5%.
	maxCompany = 8
	// In so many rounds, 26 calls go to the router's kin. The rest of the budget is then enough to call every contact.
	kinRounds = 6
	// smallRing is a size at which a ring may well be a stray part of a larger one.
	smallRing = 16
	// lookouts are the plain routers that look for another ring in one pass.
	lookouts = 128
)

// search is a router's way to a seat: it calls its contacts, and follows their leads toward its own id.
type search struct {
	began, roundAt time.Duration
	rounds         int
	// calls and replies are those of the last few rounds, the older weighing less.
	calls, replies float64
	// lead is the nearest keeper that has answered, and has depth bits of its path in common with the router.
	lead  overlay.Route
	depth int
	// It first answered at leadSince, and last at leadAt.
	leadSince, leadAt time.Duration
	// best is the best ring that it has heard of, and companyAt when any router last replied.
	best              wire.Ring
	bestAt, companyAt time.Duration
	// vainSince is from when it has had company, and no word of a living keeper.
	vainSince time.Duration
	// arrived is set from when a keeper of the router's seat has answered, until an entry goes unacknowledged again. It calls nobody meanwhile.
	arrived bool
}

// keepCompany notes a router that a search has heard.
func (s *Seat) keepCompany(from overlay.Route) {
	if s.search != nil && !slices.Contains(s.company, from) {
		s.company = append(s.company[max(len(s.company)+1-maxCompany, 0):], from)
	}
}

func (s *Seat) callCompany() {
	for _, other := range env.Sample(s.env, s.company, 1) {
		s.find(other, s.anyOwn())
	}
}

func (f *search) takeLead(keeper overlay.Route, depth int, now time.Duration) {
	if keeper.ID != f.lead.ID {
		f.leadSince = now
	}
	f.lead, f.depth, f.leadAt = keeper, depth, now
}

func (f *search) noteCompany(e *env.Env) {
	if e.Since(f.companyAt) > 2*e.Blur() {
		f.vainSince = e.Now
	}
	f.companyAt = e.Now
	f.replies++
}

func (f *search) noteRound(calls int) { f.calls, f.replies = f.calls/2+float64(calls), f.replies/2 }

// width is how many contacts the next round calls: ever more, until enough reply.
func (f *search) width() int {
	return min(1<<min(f.rounds, 8), widestSweep, max(int(wantedReplies*(f.calls+1)/(f.replies+0.1)), 2))
}

// Worry begins a search, unless one is under way. It ends when the router's seat acknowledges an entry. A keeper only looks for a carrier, and repairs if there is none.
func (s *Seat) Worry() {
	switch {
	case s.Role() == Keeper:
		if s.env.Every(&s.office.sweepAt, 2*s.net.Timeout()) {
			for range min(s.net.Known(), widestSweep/2) {
				s.call(s.env.ID)
			}
		}
	case s.search == nil:
		s.search = &search{began: s.env.Now, vainSince: s.env.Now, roundAt: s.env.Now, leadAt: env.LongAgo, bestAt: env.LongAgo, companyAt: env.LongAgo}
		s.env.Due(s.env.Now + 1)
	case s.search.arrived:
		s.search.arrived = false
		s.env.Due(s.env.Now + 1)
	}
}

// Lead is a keeper of another seat that has just answered the router's search.
func (s *Seat) Lead() (keeper overlay.Route, ok bool) {
	if s.search == nil || s.env.Since(s.search.leadAt) > s.env.Blur() {
		return keeper, false
	}
	return s.search.lead, true
}

// Refuge is a Lead that has stayed the nearest for a while: the way to the router's own seat ends there.
// After a pass of searching it is the last keeper that has answered, since a slow line may take long to find the way.
func (s *Seat) Refuge() (keeper overlay.Route, ok bool) {
	if e, f := s.env, s.search; f != nil && e.Since(f.began) > e.Period && e.Since(f.leadAt) < e.Part(4) {
		return f.lead, true
	}
	keeper, ok = s.Lead()
	return keeper, ok && s.search.leadAt-s.search.leadSince >= s.net.Timeout()
}

// Searching reports whether the router is.
func (s *Seat) Searching() bool { return s.search != nil }

func (s *Seat) stepSearch() {
	e, f := s.env, s.search
	lead, hasLead := s.Lead()
	// It slows down once it is clear that this will take long.
	period := max(2*s.net.Timeout(), min(e.Since(f.began)/8, e.Blur()))
	if !hasLead && s.Member && s.mayFound() {
		for _, keeper := range s.fellows() { // the silence may be its own line's
			s.keepCompany(overlay.Direct(keeper))
		}
		s.Found()
		return
	}
	if s.net.Queued() { // replies do come, so one call at a time will find the way
		period = e.Period
	}
	if f.arrived || !e.Every(&f.roundAt, period) {
		return
	}
	if s.net.Congested() { // the silence shows nothing, and the search begins anew
		f.rounds, f.vainSince, f.roundAt = 0, e.Now, e.Now+e.Blur()
	}
	f.rounds++
	if hasLead && e.Since(s.homeAt) > s.net.Timeout() && s.net.Spend(0) {
		s.find(lead, e.ID)
	}
	if !hasLead && f.rounds%2 == 0 && len(s.company) > 0 && s.net.Spend(0) {
		s.callCompany()
	}
	if hasLead && e.Since(f.leadAt) < 2*period && f.rounds%4 != 0 {
		return
	}
	calls := min(f.width(), s.net.Known()+len(s.Seeds))
	if hasLead || s.net.Queued() {
		calls = 1
	}
	f.noteRound(calls)
	for call := range calls {
		if call > 0 && !s.net.Spend(sweepReserve) || call == 0 && !s.net.Spend(0) {
			break
		}
		s.call(e.ID)
	}
}

// call asks the next contact for the way to an id.
func (s *Seat) call(target wire.ID) {
	e := s.env
	next := s.net.Next
	if s.search != nil && s.search.rounds > kinRounds {
		next = s.net.NextOfAll
	}
	var addr wire.Address
	if len(s.Seeds) > 0 && (s.net.Known() == 0 || !s.Joined && e.Rand.IntN(2) == 0 || e.Rand.IntN(seedEvery) == 0) {
		addr = s.Seeds[e.Rand.IntN(len(s.Seeds))]
	} else {
		addr, _ = next()
	}
	switch {
	case !addr.Valid():
	case !s.router.Synced() || e.Rand.IntN(probeEvery) == 0:
		if s.search != nil || s.net.AffordCall() {
			s.router.Probe(addr)
		}
	default:
		s.find(overlay.Direct(wire.Peer{Addr: addr}), target)
	}
}

// Probed takes the reply to a probe. member is set if it is from a router on this one's mesh time.
func (s *Seat) Probed(from wire.Peer, member bool) {
	s.Unfounded = !s.Joined
	if s.keepCompany(overlay.Direct(from)); s.search != nil {
		s.search.noteCompany(s.env)
	}
	if _, hasLead := s.Lead(); member && !hasLead {
		s.follow(from, s.anyOwn())
	}
}

// mayFound reports whether a search has gone on for long enough without a keeper, on a line that works or with proof that nobody is there.
// Routers wait for different times, so that few of many found a ring, and the others hear of those first.
func (s *Seat) mayFound() bool {
	e, f := s.env, s.search
	if s.net.Known()+len(s.Seeds) == 0 {
		return true
	}
	crowd := max(float64(s.router.Ring().Size), float64(s.Largest), float64(s.net.Known()), 2)
	draw := (float64(wire.Hash(uint64(e.ID), 2)>>11) + 1) / (1 << 53)
	span := 2.0
	if s.router.Ring().Pass == 0 { // all may have just restarted. The word of a ring then spreads by about a factor of e in a blur, and founders must not multiply any faster
		span = max(span, math.Log(crowd))
	}
	wait := 2*e.Blur() + time.Duration(float64(e.Blur())*span*max(1+math.Log(draw)/math.Log(crowd), 0))
	if !s.net.Open() && !s.WasOpen { // after all that can be dialled
		wait += 3 * e.Blur()
	}
	if s.Young {
		wait += e.Part(2)
	}
	waited := e.Due(max(f.began, f.vainSince, f.leadAt, s.homeAt) + wait)
	return waited && (e.Since(f.companyAt) < e.Blur() && s.net.Works(e.Blur()) || s.net.Alone())
}

// seek is OnDirections for a router that is no keeper.
func (s *Seat) seek(from overlay.Route, m *wire.Directions) {
	e := s.env
	better := s.compare(m.Ring) > 0 && !related(&s.Home, &m.Home)
	disowned := s.Home.At(e.Current()).Has(from.ID) && (!m.Keeps || !m.Home.Newest().Covers(e.ID)) && !related(&s.Home, &m.Home)
	if better || disowned {
		s.Worry()
	}
	f := s.search
	if f == nil {
		if m.Echo != 0 && !ring.Kin(m.Ring, s.ring()) { // the smaller ring may not know of this one
			s.Direct(from)
		}
		return
	}
	if m.Echo != 0 {
		if f.noteCompany(e); m.Keeps || m.Kept {
			f.vainSince = e.Now
		}
	}
	if disowned {
		s.homeAt = env.LongAgo
	}
	if !s.worthFollowing(m.Ring) && m.Keeps {
		return
	}
	home := m.Home.Newest()
	if m.Keeps && m.Echo != 0 && m.Home.Has(from.ID) {
		if home.Covers(e.ID) {
			s.arrive(from, m, better)
			return
		}
		depth := home.Path.Level(e.ID, from.ID)
		if _, hasLead := s.Lead(); hasLead && depth <= f.depth && from.ID != f.lead.ID {
			return
		}
		f.takeLead(from, depth, e.Now)
	}
	s.followLeads(from, m)
}

// worthFollowing reports whether a ring is no worse than one that the router may still reach: the best that it has just heard of, or its own.
func (s *Seat) worthFollowing(theirs wire.Ring) bool {
	e, f := s.env, s.search
	if e.Since(f.bestAt) < e.Blur() && ring.Compare(e.Schedule, theirs, f.best, e.Current()) < 0 && !ring.Kin(theirs, f.best) {
		return false
	}
	if e.Since(s.homeAt) < e.Period+e.Blur() && s.compare(theirs) < 0 && !ring.Kin(theirs, s.ring()) {
		return false
	}
	f.best, f.bestAt = theirs, e.Now
	return true
}

// arrive takes a seat that has the router, from one of its keepers. A seat that still answers is only given up for a better ring's.
func (s *Seat) arrive(from overlay.Route, m *wire.Directions, better bool) {
	e, f := s.env, s.search
	f.leadAt = env.LongAgo
	switch {
	case related(&s.Home, &m.Home):
		s.homeAt, f.arrived = e.Now, true
	case better || ring.Same(m.Ring, s.ring()) || e.Since(s.homeAt) > e.Blur():
		f.arrived = true
		s.move(m.Home, m.Ring)
	default:
		f.takeLead(from, len(m.Home.Current.Path), e.Now)
	}
}

// followLeads asks some of the keepers that a reply names, unless the router has a nearer one.
func (s *Seat) followLeads(from overlay.Route, m *wire.Directions) {
	if s.door.shutUntil > s.env.Current() {
		return
	}
	leads, home := m.Leads, m.Home.Newest()
	_, hasLead := s.Lead()
	switch {
	case home.Covers(s.env.ID):
		leads = leadsOf(m)
	case m.Keeps && m.Echo == 0 && !hasLead:
		leads = append(leads, from.Peer)
	case m.Keeps:
	case hasLead:
		return
	default:
		leads = leadsOf(m)
	}
	for _, lead := range env.Sample(s.env, leads, followed) {
		s.follow(lead, s.env.ID)
	}
}

// lookOut calls contacts now and then, since one of another ring shows that a cut has healed, or that there was none.
// A seat's first keeper always does. Others join in while the ring is short of routers, and plain routers while theirs is in trouble.
func (s *Seat) lookOut() {
	e, r := s.env, s.router.Ring()
	troubled := e.Current()-r.Pass > 2 || r.Run == 0 || r.Fell > r.Pass-e.Passes(e.Part(4))
	// What all routers of a ring see alike takes only so many of them, or it would double the traffic that may have caused it.
	drawn := wire.Hash(uint64(e.ID), uint64(e.Current()))%uint64(max(r.Size, 1)) < lookouts
	calls := 0
	switch keeper := s.Role() == Keeper; {
	case keeper && (troubled || s.net.Missing || r.Size <= 1):
		calls = 1 + 8>>len(s.Home.Current.Path)
	case keeper && s.Home.Current.Rank(e.ID) == 0, r.Size < smallRing && s.net.Missing, troubled && drawn && !s.net.Queued():
		calls = 1
	}
	if calls == 0 {
		s.lookoutAt = env.Never
		return
	}
	period := e.Period / time.Duration(calls)
	if s.lookoutAt-e.Now > period {
		s.lookoutAt = e.Now + e.Within(period)
	}
	if !e.Every(&s.lookoutAt, period) {
		return
	}
	if len(s.company) > 0 && e.Rand.IntN(3) == 0 {
		s.callCompany()
	} else {
		s.call(s.anyOwn())
	}
}
