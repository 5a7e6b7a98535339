package protocol

import (
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

func (n parts) Holding(e EpochID, side uint64, records []wire.Record) {
	if auditor, ok := n.host.(Auditor); ok {
		auditor.Holding(e, side, namesOf(records))
	}
}

func (n parts) Covering(e EpochID, side uint64, records ...wire.Record) {
	if auditor, ok := n.host.(Auditor); ok {
		auditor.Covering(e, side, namesOf(records))
	}
}

func (n parts) Bounded(e EpochID, side uint64) {
	if auditor, ok := n.host.(Auditor); ok {
		auditor.Bounded(e, side)
	}
}

// namesOf leaves out the joiners.
func namesOf(records []wire.Record) []NodeID {
	names := make([]NodeID, 0, len(records))
	for _, r := range records {
		if !tally.Entry(r.Entry).Joining() {
			names = append(names, r.Name)
		}
	}
	return names
}
