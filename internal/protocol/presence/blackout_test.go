package presence

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A mixer judges the history as it was sent, and its acknowledgement may be lost.
func TestARouterWhoseRecordMayBeCountedDoesNotCallItselfUncovered(t *testing.T) {
	p, epoch := seen("66666600666666")
	for i := 6; i < 8; i++ {
		v := p.evidenceOf(slotIn(p.slot, i))
		v.asked, v.probes = searchAsks, searchAsks
	}
	r := wire.Result{Measure: history("aaaaaaaaaaaaaa")}
	if r.Memory.Epoch = int64(epoch); !p.BlackedOut(&r, false) {
		t.Error("a router that kept its record is not out")
	}
	if p.BlackedOut(&r, true) {
		t.Error("it goes by its own verdict after sending its record")
	}
}
