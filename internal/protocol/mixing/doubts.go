package mixing

import (
	"bytes"
	"slices"

	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// More than maxDoubts at one mixer leave no bound.
	maxDoubts = 64
	// A doubt goes to each executor doubtCopies times, since none is acknowledged.
	doubtCopies = 2
)

// onDoubt keeps a record that may or may not be in the pass, to widen every bound by it.
// The executors get it at once, so that it outlasts this mixer. All report it under one name, so it counts once.
func (m *Mixer) onDoubt(d *wire.Doubt) {
	name := d.Record.Name
	switch {
	case d.Revision != uint16(m.revision.Digest) || !m.valid(d.Record):
		return
	case d.Withdrawn && len(m.withdrawn) < 2*maxDoubts && !slices.Contains(m.withdrawn, name):
		m.withdrawn = append(m.withdrawn, name) // which may overtake the doubt
	case !d.Withdrawn && len(m.doubts) <= maxDoubts && indexOf(m.doubts, name) < 0:
		d.Record.Entry = bytes.Clone(d.Record.Entry)
		m.doubts = append(m.doubts, d.Record)
	default:
		return
	}
	if !d.Copy {
		m.copyDoubt(*d)
	}
	for _, r := range [...]*rollCall{m.roll, m.lastRoll} {
		if r != nil {
			m.reportDoubts(r)
		}
	}
}

func (m *Mixer) copyDoubt(d wire.Doubt) {
	d.Epoch, d.Relayed, d.Copy = wire.Epoch(m.epoch), true, true
	for _, addr := range slices.Repeat(m.executors, doubtCopies) {
		m.env.Send(addr, &d)
	}
}

func (m *Mixer) reportDoubts(r *rollCall) {
	for ; r.doubts < len(m.doubts); r.doubts++ {
		d := m.doubts[r.doubts]
		if !slices.Contains(m.withdrawn, d.Name) {
			m.report(r, r.loose(m.sum(d), 0), wire.Hash(uint64(d.Name), 1))
		}
		if r.doubts == maxDoubts {
			m.report(r, seal.Boundless, 0)
		}
	}
}
