package sampling

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

type destinations map[netip.AddrPort]int

func (d destinations) Send(to netip.AddrPort, _ wire.NodeID, _ []byte) { d[to]++ }

func TestAJoinerWhoseContactIsSilentProbesACallerWithinTheBlur(t *testing.T) {
	sent, caller := destinations{}, wire.Peer{ID: 2, Addr: contactAt(2).Addr}
	e := env.New(1, time.Minute, sent, time.Hour)
	s := New(&e, Side{}, nil)
	s.SetSeeds([]wire.Address{contactAt(1).Addr})
	s.OnProbe(caller, &wire.Probe{}, false, nil)
	for ; e.Now < e.Born+e.Schedule.Part(30); e.Now += e.Hop() {
		s.Step(true, func() wire.Address { return wire.Address{} })
	}
	if sent[caller.Addr.AddrPort()] == 0 {
		t.Errorf("it has probed only %v", sent)
	}
}
