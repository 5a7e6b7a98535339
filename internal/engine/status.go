package engine

import (
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/halves"
	"tidepool.example/tidepool/internal/engine/seat"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
)

// tripsPerEpoch is the least that leave a window room for its tries: two round trips must fit in a third of it.
const tripsPerEpoch = 120

// Status implements protocol.Reporting.
func (n *Node) Status(now protocol.Instant) protocol.Status {
	e := &n.env
	s := protocol.Status{
		Joined: n.inAMesh(), Unfounded: n.seat.Unfounded && !n.inAMesh(), Contacts: n.net.Known(),
		ClockOffset: n.clock.Offset(now), RoundTrip: n.net.RoundTrip(), OtherQuestions: n.questions.OtherQuestions, Malformed: n.net.Malformed,
		Overloaded: n.net.Queued() || n.answers.stalledAt != 0 && now-n.answers.stalledAt < e.Epoch,
		Active:     n.questions.For(e.Opened(n.clock.At(now))), Newest: n.questions.Shelf().Newest(), LastPass: n.lastPass(), MergedFrom: n.label.MergedFrom(now),
	}
	if n.seat.Joined && n.net.Quiet() < e.Part(4) {
		s.Links = n.inTouch()
	}
	if len(s.Links) > 0 && !n.net.Open() && n.seat.Role() != seat.Keeper && now-n.born > e.Epoch {
		s.DialOutOnly, s.NotMixing = n.net.Shut(), "no router that it has not called first has dialled it"
	}
	if r, _ := n.Latest(now); r != nil {
		s.Counted = n.answers.counted
	} else if n.newest() == nil && s.Joined {
		s.FirstAnswerIn = max(n.born+e.Epoch+e.Step+2*e.Blur()-now, 0)
	}
	if fit := tripsPerEpoch * s.RoundTrip; fit > e.Epoch && len(s.Links) > 0 {
		s.SuggestedEpoch = (fit * 3 / 2).Truncate(time.Second) + time.Second
	}
	return s
}

// inAMesh holds for a member that has restarted too, before it has a seat: it needs no founder. One that has lost the mesh before any pass does.
func (n *Node) inAMesh() bool { return n.seat.Member || n.seat.Joined && !n.seat.Searching() }

// inTouch lists the seat's other keepers and some of its routers. A router that has its seat to itself lists a keeper of the next.
func (n *Node) inTouch() (peers []netip.AddrPort) {
	for _, k := range n.seat.Home.Current.Keepers {
		if k.ID != n.env.ID {
			peers = append(peers, k.Addr.AddrPort())
		}
	}
	for _, s := range n.keeping.shifts {
		for _, c := range s.desk.Callers() {
			if addr := c.Addr.AddrPort(); c.ID != n.env.ID && len(peers) < wire.MaxKeepers && !slices.Contains(peers, addr) {
				peers = append(peers, addr)
			}
		}
	}
	if path := n.seat.Home.Current.Path; len(peers) == 0 && len(path) > 0 {
		if next := n.seat.Neighbor(path, len(path)-2); next.Addr.Valid() {
			peers = append(peers, next.Addr.AddrPort())
		}
	}
	return peers
}

func (n *Node) lastPass() protocol.PassStatus {
	e, o := &n.env, n.chain.Newest()
	if o == nil {
		return protocol.PassStatus{}
	}
	epoch, _ := e.EpochOf(o.Ring.Pass)
	s := protocol.PassStatus{Epoch: epoch, Reason: n.reason(), Mixer: n.keeping.turn != nil && n.keeping.turn.Epoch == epoch}
	if r := n.newest(); r != nil && r.Epoch == epoch {
		s.Reason, s.Entered, s.Took = protocol.ReasonNone, n.answers.counted, n.answers.took
	}
	return s
}

// noteTurn keeps a shift that has ended for Gossip.
func (n *Node) noteTurn(s *shift) {
	epoch, answers := n.env.EpochOf(s.desk.Pass)
	if !answers {
		return
	}
	k, rounds := &n.keeping, s.pass.Rounds
	k.turns, k.exchanges = k.turns+1, k.exchanges+uint32(len(rounds)-1)
	k.turn = &protocol.Turn{Epoch: epoch, Exchanges: len(rounds) - 1, Partners: s.pass.Partners(), Estimates: rounds[len(rounds)-1]}
	k.turn.Rounds = ratios(rounds)
}

// ratios gives, for each field, its value over its weight after each round from the first in which it has any.
func ratios(rounds []halves.Round) [][]float64 {
	fields := make([][]float64, len(rounds[0]))
	for _, round := range rounds {
		for i, estimate := range round {
			if estimate.Weight > 0 {
				fields[i] = append(fields[i], estimate.Value/estimate.Weight)
			}
		}
	}
	return fields
}

// Gossip implements protocol.Reporting.
func (n *Node) Gossip() *protocol.Turn { return n.keeping.turn }

// Mixed implements protocol.Reporting.
func (n *Node) Mixed() (turns, exchanges uint32) { return n.keeping.turns, n.keeping.exchanges }

// Exchanges implements protocol.Reporting.
func (n *Node) Exchanges() uint32 { return n.keeping.exchanges }

// Role implements protocol.Reporting.
func (n *Node) Role() protocol.Role {
	config := n.seat.Home.At(n.env.Current())
	rank := config.Rank(n.env.ID)
	if rank < 0 {
		return protocol.Role{}
	}
	r := protocol.Role{Mixer: true, Leader: rank == 0, Winner: rank == 0 && config.Covers(wire.ID(0)), Clients: n.keeping.last.routers}
	for _, k := range config.Keepers {
		if k.ID != n.env.ID {
			r.Executors = append(r.Executors, k.Addr.AddrPort())
		}
	}
	return r
}
