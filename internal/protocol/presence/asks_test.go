package presence

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAsksThatWereWithheldProveNothing(t *testing.T) {
	for _, spent := range []bool{false, true} {
		node, peer := &counter{}, link{Peer: wire.Peer{Addr: wire.Address{Port: 1}}}
		e := env.New(1, time.Minute, node, time.Hour)
		p := New(&e, node)
		p.slot, p.links = e.Schedule.SlotAt(e.Mesh()), []link{peer, peer}
		for spent && e.Withheld == 0 {
			e.Send(peer.Addr, &wire.Beat{Again: true})
		}
		for range vainAsks / len(p.links) {
			p.askLinks()
		}
		if p.reviewEvidence(); p.evidenceOf(p.slot).inVain() == spent {
			t.Errorf("with the budget spent %v, the evidence is %+v", spent, *p.evidenceOf(p.slot))
		}
	}
}
