package mixing

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A will with under four executors is short. Its mixer may reach only those, and then has no other partners to miss it.
// So it is watched like any other. But among many mixers such a will is nearly always that of one which then gave up its turn,
// and a watch for that would stop the pass whenever its one or two executors fail. There it is named only once it turns out to be at work.

// shortWills is the naming of such wards, and of partners without any executor, to the mixer's own executors.
type shortWills struct {
	families wire.Families
	// known is how many of them each executor has confirmed, and namings how many copies have carried some. An earlier release confirms none.
	known, namings [wire.MaxExecutors]uint8
}

// watched reports whether the audit is to account for the ward.
func (w *ward) watched() bool { return w.hasFullWill() || w.named }

// noteShortWills lists the wards that are to be named.
func (m *Mixer) noteShortWills() {
	for _, w := range m.wards {
		if atWork := w.heard || len(w.records) > 0; !w.watched() && w.place < wire.MaxExecutors && (atWork || !m.crowded()) {
			w.named = true
			m.nameFamily(wire.Family{Peer: w.Peer, Executors: w.executors})
		}
	}
}

// nameFamily has a copy go out at once, since a receipt may follow.
func (m *Mixer) nameFamily(f wire.Family) {
	if s := &m.own.short; !hasFamily(s.families, f.ID) {
		s.families, m.own.copyAt = append(s.families, f), m.env.Now
	}
}

func hasFamily(all wire.Families, of wire.NodeID) bool {
	return slices.ContainsFunc(all, func(f wire.Family) bool { return f.ID == of })
}

// owedTo lists the families that an executor has yet to confirm.
func (s *shortWills) owedTo(place int) wire.Families {
	if s.namings[place] == maxCopyTries {
		return nil
	}
	return s.families[min(int(s.known[place]), len(s.families)):]
}

// fill adds as many of those to a copy as it has room for.
func (s *shortWills) fill(c *wire.Copy, place int) {
	owed := s.owedTo(place)
	if owed = owed[:min(len(owed), wire.MaxFamilies-len(c.Wards))]; len(owed) > 0 {
		c.Wards = slices.Concat(c.Wards, owed)
		s.namings[place]++
	}
}

// learnFamilies adds to those of the ward's own wards, and returns how many of all have short wills.
func (w *ward) learnFamilies(named wire.Families) (short uint8) {
	for _, f := range named {
		if len(w.families) < maxWards+maxLines && !hasFamily(w.families, f.ID) {
			w.families = append(w.families, f)
		}
	}
	for _, f := range w.families {
		if len(f.Executors) < wire.MaxExecutors {
			short++
		}
	}
	return short
}

// quorumOf a family meets each of its majorities. A mixer with one executor gives no receipt for a record that either lacks.
func quorumOf(executors wire.Executors) int { return min(quorum, max(len(executors), 1)) }
