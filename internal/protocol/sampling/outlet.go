package sampling

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A few routers that have lost all paths to the rest but one see what a cut would show, and their search ends once they have found each other.
// Only an outlet tells the two apart: a peer that answers while most contacts do not, and has a working link to one of those.

const (
	// A sweep asks all contacts, outletBatch at a time, in outletLaps, unless they have answered or been silent goneAfter times.
	outletBatch, outletLaps, goneAfter = 16, 2, 3
	// It ends once over mostNeighbours have answered, since all of those may sweep too, or ampleLead more than have not.
	mostNeighbours, ampleLead = 32, 8
	// A peer and its link are then probed together in trialRounds, and the peer may miss trialMisses. No rate of loss passes that once in 1,000 times.
	trialRounds, trialMisses = 8, 2
	// Each round also asks trialOthers, whose silence may have been a blackout's. It was if over mostLate answer.
	trialOthers, mostLate = 4, 2
	// A peer names only two links, and its replies may be lost, so all of that is done outletLooks times.
	outletLooks = 2
	// With over fewOutlets, and one in outletShare contacts, any search finds one at once. They are then not reported.
	fewOutlets, outletShare = 3, 20
	// A search asks sweptAtOnce contacts in its first two batches, so among no more it misses no path.
	sweptAtOnce = 3 * firstBatch
)

// Outlets is the search for outlets in one pass. Its zero value has not begun.
type Outlets struct {
	look
	looks int
	dueAt time.Duration
	begun bool
}

// look is one sweep and its trial.
type look struct {
	neighbours []neighbour
	// next counts the contacts that have had their turn, rounds those of the trial, and late the neighbours that answered only then.
	next, rounds, late int
}

// neighbour is a peer that has answered, with those of its links that have not, and its replies in the trial.
type neighbour struct {
	wire.Peer
	links   []wire.Address
	replies int
}

// Hemmed reports whether the router may have lost most of the mesh. Its search may have been lucky, so a lost link is enough beside a new winner.
func (s *Sampler) Hemmed(newWinner bool) bool {
	q := &s.search
	return min(s.Count(), s.side.Usual-1) > sweptAtOnce &&
		(q.urgent && q.asked >= scarceAfter && 2*q.found < q.asked || 3*s.Live() < 2*s.Count() || newWinner && s.scout.draws > 0)
}

// HoldsMesh reports whether the table has room for all routers.
func (s *Sampler) HoldsMesh() bool { return s.small() }

// AsksForLinks reports whether a probe's sender wants to know whom this router reaches now.
func AsksForLinks(m *wire.Probe) bool { return m.Want == leadingLinks }

// UnderWay reports whether the search has begun, and is not over.
func (o *Outlets) UnderWay() bool { return o.dueAt != 0 && !o.Done() }

// Looked reports whether a look is over.
func (o *Outlets) Looked() bool { return o.looks > 0 }

// Begin says that the pass has begun. A search that was given up before then starts again, since more paths may have failed.
func (o *Outlets) Begin() {
	if !o.begun && o.Done() {
		*o = Outlets{}
	}
	o.begun = true
}

// Done reports whether it is over.
func (o *Outlets) Done() bool { return o.looks == outletLooks }

// Step sends the probes that are due. It returns the outlets at the end of each trial.
func (o *Outlets) Step(s *Sampler) (found []wire.Peer) {
	if o.Done() || !s.env.Every(&o.dueAt, s.env.Patience()) {
		return nil
	}
	if o.reachesMany(s) {
		o.look, o.looks = look{}, outletLooks
		return nil
	}
	if o.rounds == 0 && o.sweep(s) {
		return nil
	}
	tried := slices.DeleteFunc(slices.Clone(o.neighbours), func(n neighbour) bool { return len(n.links) == 0 || n.replies < o.rounds-trialMisses })
	if len(tried) > 0 && o.rounds < trialRounds {
		o.try(s, tried)
		return nil
	}
	if len(tried) > max(fewOutlets, s.Count()/outletShare) {
		o.look, o.looks = look{}, outletLooks
		return nil
	}
	for _, n := range tried {
		found = append(found, n.Peer)
	}
	o.look, o.looks = look{}, o.looks+1
	return found
}

func (k *look) reachesMany(s *Sampler) bool {
	reached := len(k.neighbours)
	return reached > mostNeighbours || 2*reached-k.next >= ampleLead || 2*(reached+1) > min(s.Count()+1, s.side.Usual) || k.late > mostLate
}

// nextContact is the one whose turn it is, and whether it has yet to answer.
func (k *look) nextContact(s *Sampler) (i int, awaited bool) {
	i, k.next = (int(s.env.ID%MostContacts)+k.next)%s.Count(), k.next+1
	return i, k.find(s.contacts.address(i)) < 0
}

// sweep asks the next contacts for their links, and reports whether there were any.
func (k *look) sweep(s *Sampler) bool {
	sent := 0
	for k.next < outletLaps*s.Count() && sent < outletBatch {
		if i, awaited := k.nextContact(s); awaited && s.contacts.all[i].silences() < goneAfter {
			s.probeAside(s.contacts.address(i), leadingLinks)
			sent++
		}
	}
	return sent > 0
}

// try sends one round of the trial.
func (k *look) try(s *Sampler, tried []neighbour) {
	k.rounds++
	for _, n := range tried {
		s.probeAside(n.Addr, 0)
		for _, link := range n.links {
			s.probeAside(link, 0)
		}
	}
	for range trialOthers {
		if i, awaited := k.nextContact(s); awaited {
			s.probeAside(s.contacts.address(i), 0)
		}
	}
}

// probeAside takes nothing from the search's budget, and does not count against the router's line.
func (s *Sampler) probeAside(to wire.Address, want uint8) {
	s.sendAside(to, s.contacts.find(to), wire.Probe{Want: want})
}

func (s *Sampler) sendAside(to wire.Address, contact int, m wire.Probe) (nonce uint64) {
	probes := s.env.Probes
	s.env.GrantMore(1)
	nonce = s.probe(to, contact, m)
	s.env.Probes = probes
	return nonce
}

func (k *look) find(a wire.Address) int {
	return slices.IndexFunc(k.neighbours, func(n neighbour) bool { return n.Addr == a })
}

// OnWelcome takes any reply to a probe.
func (o *Outlets) OnWelcome(from wire.Peer, m *wire.Welcome) {
	if !o.UnderWay() {
		return
	}
	for i := range o.neighbours {
		if n := &o.neighbours[i]; n.Addr == from.Addr {
			n.replies = min(n.replies+1, o.rounds)
		} else {
			n.links = slices.DeleteFunc(n.links, func(a wire.Address) bool { return a == from.Addr })
		}
	}
	switch {
	case o.find(from.Addr) >= 0:
	case o.rounds > 0:
		o.neighbours, o.late = append(o.neighbours, neighbour{Peer: from}), o.late+1
	case len(m.Contacts) > 0:
		links := slices.DeleteFunc(linksIn(m), func(a wire.Address) bool { return o.find(a) >= 0 })
		o.neighbours = append(o.neighbours, neighbour{Peer: from, links: links})
	}
}

// linksIn lists those that a sample begins with.
func linksIn(m *wire.Welcome) (links []wire.Address) {
	for _, c := range m.Contacts[:min(len(m.Contacts), leadingLinks)] {
		if !c.Addr.Valid() {
			break
		}
		links = append(links, c.Addr)
	}
	return links
}
