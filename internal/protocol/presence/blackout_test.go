package presence

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// A mixer judges the history as it was sent, and its acknowledgement may be lost.
func TestOpenARouterWhoseRecordMayBeCountedDoesNotCallItselfUncovered(t *testing.T) {
	p, epoch := seen("66666600666666")
	for i := 6; i < 8; i++ {
		v := p.evidenceOf(slotIn(p.slot, i))
		v.asked, v.probes = searchAsks, searchAsks
	}
	r := wire.Result{Measure: history("aaaaaaaaaaaaaa")}
	if r.Memory.Epoch = int64(epoch); !p.BlackedOut(&r, false) {
		t.Error("a router that kept its record is not out")
	}
	var failure error
	if p.BlackedOut(&r, true) {
		failure = errors.New("it goes by its own verdict after sending its record")
	}
	testenv.KnownBug(t, 892, failure)
}
