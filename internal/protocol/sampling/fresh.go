package sampling

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// In the freshTime-th part of an epoch a joiner's address has been proved and passed round, and it has heard of those that joined with it.
// Where news is sent in haste, that takes the hastyFreshTime-th. Where a quarter of its probes are lost so is the news, and it takes a whole epoch.
const freshTime, hastyFreshTime = 6, 24

// Fewer than settlingReplies may have been luck.
const settlingReplies = 8

// seedTrips counts the probes to seeds and their replies. Seeds can be dialed, whereas the silence of other peers may be their NAT's.
type seedTrips struct{ probes, replies uint32 }

// cleanTrips without a loss come once in a thousand times on paths that lose half of their packets.
const cleanTrips = 5

func (t seedTrips) clean() bool { return t.replies >= max(t.probes, cleanTrips) }

// freshness lasts from a joiner's first reply until a router that is not fresh has answered it after that time.
// Fresh routers that lose the mesh have no way to find each other, so their silent contacts do not show that they are a whole side.
type freshness struct {
	fresh    bool
	joinedAt time.Duration
	// probes and replies are counted from then.
	probes, replies uint32
	// tried counts those to contacts that were answering, and answered their replies. The dead add at most one each.
	tried, answered uint32
	// briefings counts the full samples that it has asked settled routers for.
	briefings uint8
}

// noteFreshness takes a Welcome before that has made the router a member.
func (s *Sampler) noteFreshness(from wire.Address, m *wire.Welcome) {
	s.replies++
	if i := s.contacts.find(from); i >= 0 && s.contacts.all[i].state&isAwaited != 0 {
		s.contacts.all[i].state &^= isAwaited
		s.answered++
	}
	switch {
	case !m.Joined:
	case !s.joined:
		s.freshness = freshness{fresh: true, joinedAt: s.env.Now}
	case !m.Fresh && m.Room && s.hadTime(): // one without room may be amid a crowd, whose addresses nobody has had time for
		s.Settle()
	}
}

// noteAsked takes a probe before that has made its contact silent.
func (s *Sampler) noteAsked(k *contact) {
	if k.state &^= isAwaited; s.fresh && answering(*k) {
		k.state |= isAwaited
		s.tried++
	}
}

// mostBriefings make up for loss.
const mostBriefings = 3

// askForBriefing gets a small mesh's addresses from the first members that answer. They may fail soon, and a walk may meet only other joiners.
func (s *Sampler) askForBriefing(from wire.Address, m *wire.Welcome) {
	size := max(s.side.Usual, int(m.Memory.Count))
	switch {
	case !s.fresh || !m.Joined || m.Fresh || s.briefings == mostBriefings || size == 0 || size > MostContacts:
	case len(m.Contacts) > fewContacts:
		s.briefings = mostBriefings
	case !s.env.Congested():
		s.briefings++
		s.probe(from, -1, wire.Probe{Want: wire.MaxSample}) // it has just answered, so it does not count as silent
	}
}

func (s *Sampler) hadTime() bool {
	since := s.env.Now - s.joinedAt
	lossy := s.replies < max(s.probes-s.probes/4, settlingReplies) && s.answered < max(s.tried-s.tried/8, settlingReplies)
	if lossy && !s.seedTrips.clean() {
		return since >= s.env.Schedule.Part(1)
	}
	return since >= s.env.Schedule.Part(freshTime) || s.small() && s.side.Usual <= fewForHaste && since >= s.env.Schedule.Part(hastyFreshTime)
}

// askToSettle probes a link, since the members that are left may all be behind NAT, and so be no contacts.
func (s *Sampler) askToSettle(link func() wire.Address) {
	if s.Orphaned(0) && s.hadTime() && s.env.Spare() {
		s.Probe(link(), 0)
	}
}

// Settle says that the router knows the mesh as well as it ever will.
func (s *Sampler) Settle() { s.fresh = false }

// Orphaned reports whether a router with so many links has lost most of its contacts while it was fresh.
func (s *Sampler) Orphaned(links int) bool {
	return s.fresh && max(s.Live(), links) < s.contacts.count(silent)
}
