package seat

import (
	"slices"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
)

// Joiners, or the routers of other rings, may come far faster than seats can split, and all would call the same few keepers. So in one pass a keeper takes in
// only so many, and any other router shows only a few the way. Those that must wait name no keeper, so the calls to a ring are bounded by its size.
const (
	// mostAdmitted by each of three keepers leave a seat under 1,024 routers in the two passes that it takes to split.
	mostAdmitted = 128
	// mostIntroduced by each router are enough to fill the most heirs that a seat can have.
	mostIntroduced = 8
)

// door is who has been let through in one pass.
type door struct {
	pass   wire.Pass
	passed []wire.ID
	// shutUntil is the pass before which some keeper takes no more, and refusedIn the last in which this one has turned a router away.
	shutUntil, refusedIn wire.Pass
}

// admit answers a router that searches for a seat. It returns 0 if that may be shown the way, and otherwise the pass from which it may ask again.
func (s *Seat) admit(id wire.ID) (wait wire.Pass) {
	d, current, most := &s.door, s.env.Current(), mostIntroduced
	keeps, seeks := s.Keeps(&s.Home.Current), s.search != nil && !s.search.arrived
	switch {
	case seeks && d.shutUntil > current:
		return d.shutUntil
	case seeks, keeps && !s.Home.Current.Covers(id):
		return 0
	case keeps:
		most = mostAdmitted
	}
	if d.pass != current {
		d.pass, d.passed = current, nil
	}
	switch {
	case slices.Contains(d.passed, id):
		return 0
	case len(d.passed) < most:
		d.passed = append(d.passed, id)
		return 0
	case keeps:
		d.refusedIn = current
		return current + 1
	}
	return current // another router may well show the way at once
}

// TurnedAway reports whether routers that the keeper has refused may still be waiting in a pass. It then lacks them.
func (s *Seat) TurnedAway(p wire.Pass) bool { return s.door.refusedIn >= p-1 }

// await takes the word that a ring is there, but has no room yet.
func (s *Seat) await(until wire.Pass) {
	e, f := s.env, s.search
	if s.Joined = true; f == nil {
		return
	}
	f.noteCompany(e)
	f.vainSince = e.Now
	if until = min(until, e.Current()+1); until > max(s.door.shutUntil, e.Current()) {
		s.door.shutUntil, f.roundAt, f.leadAt = until, e.Instant(e.Opens(until))+e.Within(e.Period), env.LongAgo
	}
}
