package seat

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// mostSiblings merge with one seat at once. Each is one more that may be busy with a renewal of its own.
	mostSiblings = 6
	// largestUnion is half of the routers that a keeper's desk takes.
	largestUnion = 512
)

// merger is the search of a seat that is short of keepers for its siblings: all the seats beyond the last bit of its path.
//
// They then renew together into one seat, whose line is the sum of theirs, so the ring keeps its shape. If that is large, it splits anew, and evenly.
type merger struct {
	// own is the seat with the keepers and routers that it has left. Its From is the union's, and its Parent the Tag of the Config that is to end.
	own      wire.Config
	siblings []wire.Config
	// askAt is random, or two siblings that are both short would refuse each other for ever.
	askAt time.Duration
	asks  int
}

// mostMergeAsks is how often in one pass the keepers beyond the bit are asked for their seats.
const mostMergeAsks = 2

func (s *Seat) beginMerger(own wire.Config) {
	s.office.merger = &merger{own: own, askAt: s.env.Now + s.env.Within(s.env.Blur()/2)}
}

// stepMerger asks the keepers beyond the last bit whose seats it lacks.
func (s *Seat) stepMerger() {
	m := s.office.merger
	if m == nil || !s.env.Every(&m.askAt, s.net.Timeout()) {
		return
	}
	if m.asks++; m.asks > mostMergeAsks {
		s.office.merger = nil
		return
	}
	for n := range s.bucket(m.own.Path, len(m.own.Path)-1) {
		if !slices.ContainsFunc(m.siblings, func(c wire.Config) bool { return c.Covers(n.ID) }) {
			s.find(s.net.Way(n.Peer), s.env.ID)
		}
	}
}

// hearOfSibling takes what a keeper has just said of its own seat, and proposes the union once it knows all siblings.
func (s *Seat) hearOfSibling(d *wire.Directions) {
	m, theirs := s.office.merger, d.Home.Current
	if m == nil || d.Home.Next.Exists() || !ring.Same(d.Ring, s.ring()) || !m.add(theirs) || !m.complete() {
		return
	}
	s.office.merger = nil
	current, union := &s.Home.Current, m.union()
	unchanged := current.Tag() == m.own.Parent && current.Path == m.own.Path && !s.Home.Next.Exists()
	if unchanged && s.office.renewal.stage == serving && union.Routers <= largestUnion {
		s.env.Tracef("proposes to merge with %v", m.siblings)
		s.propose([]wire.Config{union}, m.siblings...)
	}
}

// add takes a seat if it is a sibling, and has none of the routers of those that are known.
func (m *merger) add(c wire.Config) bool {
	path, own := m.own.Path, m.own.Keepers[0].ID
	sibling := c.Exists() && path.Level(own, c.Keepers[0].ID) == len(path)-1 && opposite(own, &m.own, c.Keepers[0].ID, &c)
	if !sibling || len(m.siblings) == mostSiblings || slices.ContainsFunc(m.siblings, func(known wire.Config) bool { return known.Overlaps(&c) }) {
		return false
	}
	m.siblings = append(m.siblings, c)
	return true
}

// complete reports whether the siblings have every id beyond the bit. Each further bit of a path halves a seat's share.
func (m *merger) complete() bool {
	const all = 1 << mostSiblings
	share := 0
	for _, c := range m.siblings {
		share += all >> (len(c.Path) - len(m.own.Path))
	}
	return share == all
}

// union is the seat that has the routers of all. It lists all their keepers, until preferring chooses among them.
func (m *merger) union() wire.Config {
	union := m.own
	union.Path = union.Path[:len(union.Path)-1]
	for _, c := range m.siblings {
		union.Keepers = slices.Concat(union.Keepers, c.Keepers)
		union.Line, union.Routers, union.Claimed = union.Line+c.Line, union.Routers+c.Routers, min(union.Claimed, c.Claimed)
	}
	return union
}

// preferring leaves a union as many keepers as a seat may have, and first those that have pledged, who are known to be alive.
func preferring(union wire.Config, pledged []wire.ID) wire.Config {
	silent := func(k wire.Keeper) int { return -min(slices.Index(pledged, k.ID), 0) }
	keepers := slices.SortedStableFunc(slices.Values(union.Keepers), func(a, b wire.Keeper) int { return cmp.Compare(silent(a), silent(b)) })
	union.Keepers = keepers[:min(len(keepers), wire.MaxKeepers)]
	return union
}
