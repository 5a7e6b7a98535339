package env

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// lossyReader loses one datagram, and puts the rest together.
type lossyReader struct {
	wire.Assembler
	sent, lost int
	whole      bool
}

func (r *lossyReader) Send(_ netip.AddrPort, _ wire.NodeID, payload []byte) {
	r.sent++
	if m, ok := wire.Decode(payload).(*wire.Fragment); ok && r.sent != r.lost {
		r.whole = r.Add(1, m) != nil || r.whole
	}
}

func TestAQuestionJustTooLongForOneDatagramSurvivesALoss(t *testing.T) {
	for lost := 1; lost <= 4; lost++ {
		r := &lossyReader{lost: lost}
		e := New(1, time.Minute, r, 0)
		e.Send(wire.AddressOf(netip.MustParseAddrPort("192.0.2.1:1")), &wire.Findings{Candidate: strings.Repeat("x", wire.MaxPayload)})
		if !r.whole {
			t.Errorf("it is lost with datagram %d of %d", lost, r.sent)
		}
	}
}
