package mixing

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// familiesFor names this mixer's wards in the first copy to one of its executors. If they are many, each gets others.
func (m *Mixer) familiesFor(h *holding, place int) wire.Families {
	if h != &m.own || h.answered>>place&1 != 0 {
		return nil
	}
	var all wire.Families
	for _, w := range m.wards {
		if len(w.executors) == wire.MaxExecutors && w.place < wire.MaxExecutors {
			all = append(all, wire.Family{Peer: w.Peer, Executors: w.executors})
		}
	}
	if len(all) <= wire.MaxFamilies {
		return all
	}
	first := place * len(all) / len(m.executors)
	return slices.Concat(all, all)[first:][:wire.MaxFamilies]
}
