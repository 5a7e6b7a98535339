package mixing

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestManyMixersThatFailHideNoGroupFromTheRoster(t *testing.T) {
	m, r := Mixer{ledger: ledger{ranks: []uint64{1}}}, &rollCall{}
	for id := range wire.NodeID(100) {
		m.wards = append(m.wards, &ward{Peer: wire.Peer{ID: id + 1}})
	}
	if m.cover(r); r.covered != 0 {
		t.Errorf("an executor among many covers %064b", r.covered)
	}
	m.roster.marks = 1
	if m.cover(r); wire.RosterOf(m.rankOf(1), wire.MaxMarks)&^r.covered != 0 {
		t.Error("an executor among few leaves the marks of its ward uncovered")
	}
}
