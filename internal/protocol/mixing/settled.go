package mixing

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router withdraws its doubt on its mixer's word, but a bad line may lose that word or the withdrawal.
// So a mixer that sees such a doubt listed in the seal tells the other mixers itself, in the next attempt's swaps.

// settledDoubts lists the routers that would have withdrawn, as far as this mixer knows.
func (m *Mixer) settledDoubts() []wire.NodeID {
	for _, c := range m.clients {
		if m.lastRoll != nil && (c.receipted || c.out) && m.lastRoll.Lists(c.ID) {
			m.noteSettled(c.ID)
		}
	}
	// A stray's doubt is not listed, but its router may have said that it gave one, or its record have come after its last word.
	lastWords := m.env.Clock.Instant(m.env.Schedule.LastWord(m.epoch))
	for _, c := range m.clients {
		if m.lastRoll != nil && c.receipted && (c.doubted || c.heldAt > lastWords) && len(m.settled) < wire.MaxSettled/2 {
			m.noteSettled(c.ID)
		}
	}
	return m.settled
}

func (m *Mixer) noteSettled(names ...wire.NodeID) {
	for _, name := range names {
		if len(m.settled) < wire.MaxSettled && !slices.Contains(m.settled, name) {
			m.settled = append(m.settled, name)
		}
	}
}

// needless reports whether a doubt that a router has raised itself may be dropped.
func (m *Mixer) needless(name wire.NodeID) bool {
	return slices.Contains(m.withdrawn, name) || slices.Contains(m.settled, name)
}
