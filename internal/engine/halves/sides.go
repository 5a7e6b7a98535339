package halves

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/tally"
)

// Side is the mass of the routers that have lately come back from one side of a cut. They are out of the ring's answer for an epoch, and serve this one meanwhile.
type Side struct {
	Name          uint16
	Routers       uint32
	Mixed         bool
	First, Last   wire.Pass
	Sure, Doubted *tally.Sum
	// Counted and InDoubt are the routers of the keeper's own seat that the two sums have.
	Counted, InDoubt []wire.ID
}

// SideDigest names the sure routers of one of the mass's sides, for a Witness.
func (m *Mass) SideDigest(s *Side) uint64 { return digest(m.Shape+uint32(s.Name), s.Sure.Append(nil)) }

// sideDigests is SideDigest for a packed mass, by name.
func sideDigests(m *wire.Mass) map[uint16]uint64 {
	digests := map[uint16]uint64{}
	for _, s := range m.Sides {
		digests[s.Name] = digest(m.Shape+uint32(s.Name), s.Sure)
	}
	return digests
}

// leftApart is by how many passes the last that two routers know of one ring may differ, if they left it together.
const leftApart = 2

// Together reports whether the side's sure routers left its ring at one time. One that left earlier may have been cut off from the rest since.
func (s *Side) Together() bool { return s.Last-s.First <= leftApart }

func (s *Side) noteLeft(first, last wire.Pass) {
	s.First, s.Last = min(cmp.Or(s.First, first), cmp.Or(first, s.First)), max(s.Last, last)
}

// side finds or begins one. Only those with the lowest names are kept, so each that a total has is complete.
func (m *Mass) side(name uint16) *Side {
	at, found := slices.BinarySearchFunc(m.Sides, name, func(s *Side, name uint16) int { return cmp.Compare(s.Name, name) })
	if found {
		return m.Sides[at]
	}
	l := tally.LayoutOf(m.Revision.Questions)
	s := &Side{Name: name, Sure: l.NewSum(), Doubted: l.NewSum()}
	m.Sides = slices.Insert(m.Sides, at, s)[:min(len(m.Sides)+1, wire.MaxSides)]
	return s
}

// addReturn takes a row, with the standing that its Return has.
func (m *Mass) addReturn(seat *wire.Config, row wire.Row) {
	s, entry := m.side(row.Entry.Return.Side), &row.Entry
	entry.Standing = entry.Return.Standing
	standing, sure := standingOf(seat, &row)
	if sure && !entry.Excused() {
		s.Routers++
	}
	switch {
	case standing != wire.In && standing != wire.InDoubt:
	case entry.Revision != wire.TagOf(m.Revision):
		s.Mixed = true
	case standing == wire.In:
		s.Sure.Add(entry.Record)
		s.Sure.AddUndated(entry.Undated)
		s.noteLeft(entry.Return.Left, entry.Return.Left)
		s.Counted = append(s.Counted, row.ID)
	default:
		s.Doubted.Add(entry.Record)
		s.InDoubt = append(s.InDoubt, row.ID)
	}
}

func (m *Mass) mergeSides(others []wire.SideMass) {
	l := tally.LayoutOf(m.Revision.Questions)
	for _, other := range others {
		s := m.side(other.Name)
		s.Routers, s.Mixed = s.Routers+other.Routers, s.Mixed || other.Mixed
		s.noteLeft(other.First, other.Last)
		for own, packed := range map[*tally.Sum][]byte{s.Sure: other.Sure, s.Doubted: other.Doubted} {
			if len(packed) == 0 {
				continue
			}
			if sum, err := l.ParseSum(packed); err == nil {
				own.Merge(sum)
			} else {
				s.Mixed = true
			}
		}
	}
}

func (m *Mass) packSides() (packed []wire.SideMass) {
	for _, s := range m.Sides {
		packed = append(packed, wire.SideMass{Name: s.Name, Routers: s.Routers, Mixed: s.Mixed, First: s.First, Last: s.Last, Sure: s.Sure.Append(nil), Doubted: s.Doubted.Append(nil)})
	}
	return packed
}
