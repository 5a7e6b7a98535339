package mixing

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
)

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
