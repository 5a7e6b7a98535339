// Package halves turns the entries of all seats into one total at every keeper.
//
// For each bit of its seat's path, from the last to the first, a keeper swaps halves with a random keeper from the other side of that bit.
// The two hold disjoint sets of routers, so nothing can count twice. Many keepers hold each half, so a lost packet loses no mass.
package halves

import (
	"tidepool.example/tidepool/internal/engine/coverage"
	"tidepool.example/tidepool/internal/engine/label"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/rider"
	"tidepool.example/tidepool/internal/tally"
)

// Mass is wire.Mass, unpacked.
type Mass struct {
	Routers, Deaf, Shape uint32
	Lossy                uint32
	Flawed               bool
	Ring                 wire.Ring
	Sure, Doubted        *tally.Sum
	News                 label.News
	// Revision is that of the sums. They are no answer if they are Mixed.
	Revision *mesh.Revision
	Mixed    bool
	// Replies are to one-off questions. They are nil unless the swaps are for those.
	Replies *rider.Sum
	// Sides are in the order of their names.
	Sides []*Side
	// sure is the encoding of Sure, once that has been needed.
	sure []byte
}

// SeatMass sums the rows of a seat, and returns the ids of the routers that are counted. Their replies go into replies, unless that is nil.
// A router of another seat is a doubt, since that may hold it too. So is one that may not hear the mesh.
func SeatMass(r *mesh.Revision, seat *wire.Config, rows []wire.Row, replies *rider.Sum) (m *Mass, counted []wire.ID) {
	l := tally.LayoutOf(r.Questions)
	m = &Mass{Revision: r, Shape: seat.Line, Sure: l.NewSum(), Doubted: l.NewSum(), Replies: replies}
	for _, row := range rows {
		entry := row.Entry
		standing, sure := standingOf(seat, &row)
		if sure && m.News.Add(entry.Report) != nil {
			m.Flawed = true
		}
		if entry.Return.Side != 0 && replies == nil {
			m.addReturn(seat, row)
		}
		if row.Receipt != wire.Absent && !entry.Excused() {
			m.Routers++
		}
		if row.Receipt == wire.Overdue && !entry.Blurred {
			m.Deaf++
		}
		switch {
		case (standing == wire.In || standing == wire.InDoubt) && entry.Revision != wire.TagOf(r):
			m.Mixed = m.Mixed || !entry.Blurred // a doubt that cannot be bounded
		case standing == wire.In:
			m.Sure.Add(entry.Record)
			replies.Add(entry.Replies, rider.Sure)
			if counted = append(counted, row.ID); entry.Undated != 0 {
				m.Sure.AddUndated(entry.Undated)
			}
		case standing == wire.InDoubt:
			m.Doubted.Add(entry.Record)
			replies.Add(entry.Replies, rider.Doubted)
		case standing == wire.Joining && sure:
			m.Sure.Add(tally.JoiningEntry())
		case standing == wire.Joining && !entry.Blurred:
			m.Doubted.Add(tally.JoiningEntry())
		}
	}
	return m, counted
}

func standingOf(seat *wire.Config, row *wire.Row) (standing wire.Standing, sure bool) {
	if row.Hears() && seat.Covers(row.ID) {
		return row.Entry.Standing, true
	}
	return coverage.Worse(row.Entry.Standing, wire.InDoubt, row.Entry.Blurred), false
}

// Doubted lists the routers that SeatMass takes as doubts.
func Doubted(seat *wire.Config, rows []wire.Row) (ids []wire.ID) {
	for i := range rows {
		if standing, _ := standingOf(seat, &rows[i]); standing == wire.InDoubt {
			ids = append(ids, rows[i].ID)
		}
	}
	return ids
}

// merge adds the mass of the other half, but for sums that are under another revision. The result is the same from either side.
// After an error m is unchanged.
func (m *Mass) merge(other *wire.Mass) error {
	l, mixed := tally.LayoutOf(m.Revision.Questions), other.Mixed || other.Revision != wire.TagOf(m.Revision)
	var sums [2]*tally.Sum
	for i, packed := range [...][]byte{other.Sure, other.Doubted} {
		var err error
		if len(packed) > 0 && !mixed {
			sums[i], err = l.ParseSum(packed)
		}
		if err != nil {
			return err
		}
	}
	replies, err := rider.ParseSum(other.Replies)
	if err != nil {
		return err
	}
	if err := m.News.Add(other.News); err != nil {
		return err
	}
	m.Routers, m.Deaf, m.Shape = m.Routers+other.Routers, m.Deaf+other.Deaf, m.Shape+other.Shape
	m.Lossy += other.Lossy
	m.Mixed, m.sure = m.Mixed || mixed, nil
	m.Flawed = m.Flawed || other.Flawed || m.Ring.Shape != other.Ring.Shape
	m.Ring = ring.Later(m.Ring, other.Ring)
	for i, own := range [...]*tally.Sum{m.Sure, m.Doubted} {
		if sums[i] != nil {
			own.Merge(sums[i])
		}
	}
	m.Replies.Merge(replies)
	m.mergeSides(other.Sides)
	return nil
}

func (m *Mass) packedSure() []byte {
	if m.sure == nil {
		m.sure = m.Sure.Append(nil)
	}
	return m.sure
}

func (m *Mass) pack() *wire.Mass {
	return &wire.Mass{
		Routers: m.Routers, Deaf: m.Deaf, Lossy: m.Lossy, Shape: m.Shape, Flawed: m.Flawed, Ring: m.Ring,
		Sure: m.packedSure(), Doubted: m.Doubted.Append(nil), News: m.News.Append(nil), Revision: wire.TagOf(m.Revision), Mixed: m.Mixed,
		Replies: m.Replies.Append(nil), Sides: m.packSides(),
	}
}
