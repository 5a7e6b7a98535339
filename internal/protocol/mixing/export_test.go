package mixing

import (
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

// RollView is where a mixer stands in one roll call.
type RollView struct {
	ID         uint32
	Attempt    uint8
	In, Sealed bool
	Totals     *tally.Candidate
	Sketch     *seal.Sketch
}

// Rolls yields the roll calls that the mixer still has, the present one last.
func (m *Mixer) Rolls(yield func(RollView) bool) {
	for _, r := range [...]*rollCall{m.lastRoll, m.roll} {
		if r != nil && !yield(RollView{r.candidate.ID, r.candidate.Attempt, r.entered(), r.phase == sealed, r.totals, &r.Sketch}) {
			return
		}
	}
}

// Estates yields the wards whose heir the mixer is.
func (m *Mixer) Estates(yield func(wire.NodeID) bool) {
	for _, w := range m.wards {
		if w.estate != nil && !yield(w.ID) {
			return
		}
	}
}

// Reserved yields the routers that hand in to the mixer.
func (m *Mixer) Reserved(yield func(wire.NodeID) bool) {
	for _, c := range m.clients {
		if !yield(c.ID) {
			return
		}
	}
}

// Mass is an amount's weight, its sum of the first number field, and its token of one rank.
type Mass [3]float64

// LineView is one line's effect on a balance.
type LineView struct {
	Partner wire.NodeID
	Key     uint32
	Booked  bool
	Mass
}

// Books is a balance beside all that should explain it.
type Books struct {
	// Own is the records held, an estate's too, and Inherited the tokens of the estates.
	Balance, Own, Inherited Mass
	Lines                   []LineView
}

// Rank is that of the token that the mixer began with.
func (m *Mixer) Rank() uint64 { return m.rankOf(m.env.ID) }

// Books opens the ledger, or returns nil if there is none.
func (m *Mixer) Books(rank uint64) *Books {
	if m.basis == 0 || m.over {
		return nil
	}
	mass := func(v *tally.Vector, token float64) Mass { return Mass{v.Weight(), v.Estimates()[0].Value, token} }
	began := func(id wire.NodeID) float64 { return tokenIn(wire.Amount{Rank: m.rankOf(id), Token: 1}, rank) }
	b := &Books{Balance: mass(m.balance.Vector, m.token(rank)), Own: mass(m.sum(m.own.records...).Vector, began(m.env.ID))}
	for id := range m.Estates {
		b.Inherited[2] += began(id)
	}
	for _, n := range m.lines {
		if n.state != booked && n.state != setAside {
			continue
		}
		v, token := m.layout.NewVector(), -tokenIn(n.gave, rank)
		if v.AddHalf(n.gave.Half, -1); n.state == booked {
			v.AddHalf(n.got.Half, 1)
			token += tokenIn(n.got, rank)
		}
		b.Lines = append(b.Lines, LineView{n.partner.ID, n.key, n.state == booked, mass(v, token)})
	}
	return b
}

// OnlyEarlierServes reports whether the last attempt has missed the count, though the one before had it.
func (m *Mixer) OnlyEarlierServes() bool {
	return m.roll != nil && m.roll.phase == sealed && !m.servesCount(m.roll) && m.servesCount(m.lastRoll)
}
