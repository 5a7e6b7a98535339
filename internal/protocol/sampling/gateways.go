package sampling

import (
	"iter"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A site that is too large to sweep has links to its gateway all the same, and so have the rest. Most of those have lost a link to the other group.
// So a router asks each of its links to probe one that it has lost. A gateway keeps getting replies, while the router gets none.

// GatewayPasses after an answer have a search. There are no more, so that paths which have failed by themselves cannot withhold the next.
// A large mesh gets two, since it is likelier to have such a path, and promise 7 allows it no more ids running.
func GatewayPasses(count int) meshtime.EpochID {
	if count > MostContacts {
		return 2
	}
	return 4
}

const (
	// mostLost links are remembered, and mostSought of those that links have lost.
	mostLost, mostSought = 4, 32
	// A gateway says in leastReached of gatewayRounds that the lost link has answered.
	gatewayRounds, leastReached = 9, 5
	// Among thousands, loss alone would do that somewhere. So a lost link that is said to answer gets surerProbes more in each round.
	surerProbes = 2
)

// SamplesMesh reports whether the mesh is known to be too large for the table.
func (s *Sampler) SamplesMesh() bool { return s.side.Usual > s.capacity() }

// lostLink fell silent at some time.
type lostLink struct {
	addr wire.Address
	at   time.Duration
}

// LostLinks are the latest that fell silent. A table that holds the mesh shows which of them strangers could not reach, and those are left out.
type LostLinks []lostLink

// Note takes one that has just been given up.
func (l *LostLinks) Note(s *Sampler, addr wire.Address) {
	if s.SamplesMesh() || s.small() && s.contacts.find(addr) >= 0 {
		*l = append((*l)[max(len(*l)+1-mostLost, 0):], lostLink{addr, s.env.Now})
	}
}

// Since lists those that were given up after some time.
func (l *LostLinks) Since(at time.Duration) (lost []wire.Address) {
	for _, link := range *l {
		if link.at >= at {
			lost = append(lost, link.addr)
		}
	}
	return lost
}

// Gateways is the search in one pass. Its zero value has not begun.
type Gateways struct {
	suspects []suspect
	begun    bool
	rounds   int
	dueAt    time.Duration
}

// suspect is a link that is asked about a lost one.
type suspect struct {
	addr, lost wire.Address
	// nonce is that of the last ask. Each reply speaks of the probe that the ask before brought about, so the first is not counted.
	nonce           uint64
	reached, denied int
}

// Begun reports whether Begin has been called.
func (g *Gateways) Begun() bool { return g.begun }

// Begin starts the search, if at least so many links are lost.
func (g *Gateways) Begin(links iter.Seq2[wire.Peer, bool], lost []wire.Address, least int) {
	if g.begun = true; len(lost) < least {
		return
	}
	for link := range links {
		g.suspects = append(g.suspects, suspect{addr: link.Addr, lost: lost[len(g.suspects)%len(lost)]})
	}
}

// Step sends the probes that are due. It returns the gateways at the end.
func (g *Gateways) Step(s *Sampler) (found []wire.Address) {
	if len(g.suspects) == 0 || !s.env.Every(&g.dueAt, s.env.Patience()) {
		return nil
	}
	g.suspects = slices.DeleteFunc(g.suspects, func(k suspect) bool {
		return k.denied > k.reached || k.reached+gatewayRounds-max(g.rounds, 1) < leastReached
	})
	if g.rounds++; g.rounds > gatewayRounds {
		for _, k := range g.suspects {
			found = append(found, k.addr)
		}
		g.suspects = nil
	}
	for i := range g.suspects {
		k := &g.suspects[i]
		if nonce := s.sendAside(k.addr, -1, wire.Probe{Lost: k.lost}); g.rounds > 1 {
			k.nonce = nonce
		}
		if !slices.ContainsFunc(g.suspects[:i], func(o suspect) bool { return o.lost == k.lost }) {
			s.sendAside(k.lost, -1, wire.Probe{})
		}
		for n := 0; n < surerProbes && k.reached > 0 && s.SamplesMesh(); n++ {
			s.sendAside(k.lost, -1, wire.Probe{})
		}
	}
	return found
}

// OnWelcome takes any reply to a probe.
func (g *Gateways) OnWelcome(from wire.Peer, m *wire.Welcome) {
	g.suspects = slices.DeleteFunc(g.suspects, func(k suspect) bool { return k.lost == from.Addr })
	for i := range g.suspects {
		switch k := &g.suspects[i]; {
		case k.addr != from.Addr || k.nonce != m.Nonce:
		case m.Reaches:
			k.nonce, k.reached = 0, k.reached+1
		default:
			k.nonce, k.denied = 0, k.denied+1
		}
	}
}

// Reaches reports whether a router that a link has lost answered its last probe, and sends it another.
func (s *Sampler) Reaches(lost wire.Address) bool {
	if s.env.Congested() {
		return false
	}
	if s.SamplesMesh() {
		answered := s.sought.renew(lost)
		s.sendAside(lost, -1, wire.Probe{})
		return answered
	}
	i := s.contacts.find(lost)
	if i < 0 {
		return false
	}
	answered := s.contacts.all[i].silences() == 0
	s.probeAside(lost, 0)
	return answered
}

// sought are the addresses that links have lately lost, where the table is only a sample and may lack them.
type sought []soughtAddress

type soughtAddress struct {
	addr     wire.Address
	answered bool
}

// renew awaits a reply, and reports whether the one before came.
func (l *sought) renew(lost wire.Address) bool {
	answered := slices.Contains(*l, soughtAddress{lost, true})
	*l = slices.DeleteFunc(*l, func(k soughtAddress) bool { return k.addr == lost })
	*l = append((*l)[max(len(*l)+1-mostSought, 0):], soughtAddress{addr: lost})
	return answered
}

func (l *sought) noteReply(from wire.Address) {
	if i := slices.Index(*l, soughtAddress{addr: from}); i >= 0 {
		(*l)[i].answered = true
	}
}

// Reached lists those of the sought that answered their last probe.
func (s *Sampler) Reached(yield func(wire.Address) bool) {
	for _, k := range s.sought {
		if k.answered && !yield(k.addr) {
			return
		}
	}
}
