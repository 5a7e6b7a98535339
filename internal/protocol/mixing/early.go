package mixing

import (
	"bytes"

	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/sampling"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A minority that was shaken as an epoch began may have been in pieces for the first slots. Those have met by the end, but
// their histories differ as if a cut had parted them. So its answer is an early one, which doubts whoever is out and has not slept.

// regrouped reports whether the side has been calm for as long as its routers take to probe every other router of the mesh.
func (m *Mixer) regrouped() bool {
	last := m.council.Memory
	known := last.Count != 0 && max(last.Usual, last.Count+last.Joining) <= sampling.MostContacts
	return known && m.presence.Steady(m.epoch, sampling.RoundSlots)
}

// noteOut keeps the record of a router that is out. One more than maxDoubts stands for any number.
func (m *Mixer) noteOut(r wire.Record, history *wire.History) {
	if !presence.Slept(history) && len(m.outAwake) <= maxDoubts && indexOf(m.outAwake, r.Name) < 0 {
		r.Entry = bytes.Clone(r.Entry)
		m.outAwake = append(m.outAwake, r)
		m.doubtPresumed()
	}
}
