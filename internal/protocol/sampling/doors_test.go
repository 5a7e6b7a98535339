package sampling

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const listening, masqueraded = 7440, 50000

// calledThroughAGateway has had a probe from a port that its sender does not listen on.
func calledThroughAGateway(sent destinations) *Sampler {
	e := env.New(1, time.Minute, sent, time.Hour)
	s := New(&e, Side{Size: 12, Usual: 12}, nil)
	s.Join()
	s.OnProbe(wire.Peer{ID: 2, Addr: contactAt(masqueraded).Addr}, &wire.Probe{Joined: true, Port: listening}, false, nil)
	return &s
}

func (s *Sampler) idle(d time.Duration) {
	e := s.env
	for until, slot := e.Now+d, e.Schedule.SlotAt(e.Mesh())-1; e.Now < until; e.Now += e.Hop() {
		if now := e.Schedule.SlotAt(e.Mesh()); now != slot {
			slot = now
			s.BeginSlot(slot)
		}
		s.Step(false, func() wire.Address { return wire.Address{} })
	}
}

func TestADoorThatAnswersIsAContactAndTheFirstToBeAskedAfterALoss(t *testing.T) {
	sent, door := destinations{}, contactAt(listening)
	s := calledThroughAGateway(sent)
	if s.idle(s.env.Schedule.SlotLength()); sent[door.Addr.AddrPort()] == 0 {
		t.Fatalf("it has probed only %v", sent)
	}
	reply := func() Meeting { return s.OnWelcome(wire.Peer{ID: 3, Addr: door.Addr}, &wire.Welcome{Joined: true}) }
	if reply(); !slices.Contains(s.Contacts(), door) {
		t.Errorf("its contacts are %v", s.Contacts())
	}
	for port := range 200 {
		s.Learn(contactAt(masqueraded + 1 + port).Addr)
	}
	clear(sent)
	s.Search(false)
	if s.idle(1); sent[door.Addr.AddrPort()] == 0 || !reply().Gateway {
		t.Errorf("after losing a link it has probed %v, or makes no link to the door", sent)
	}
}

func TestADoorThatStaysShutIsNoContactAndIsLeftAlone(t *testing.T) {
	sent := destinations{}
	s := calledThroughAGateway(sent)
	s.idle(10 * time.Minute)
	if tries := sent[contactAt(listening).Addr.AddrPort()]; tries != doorTries || s.Count() > 0 {
		t.Errorf("%d probes, and the contacts %v", tries, s.Contacts())
	}
}

func TestARelayOnLoopbackIsNotBypassed(t *testing.T) {
	for _, relay := range []string{"127.0.0.1:50000", "[::1]:50000"} {
		sent := destinations{}
		e := env.New(1, time.Minute, sent, time.Hour)
		s, from := New(&e, Side{Size: 12, Usual: 12}, nil), netip.MustParseAddrPort(relay)
		s.Join()
		s.OnProbe(wire.Peer{ID: 2, Addr: wire.AddressOf(from)}, &wire.Probe{Joined: true, Port: listening}, false, nil)
		if s.idle(time.Minute); sent[from] == 0 || sent[netip.AddrPortFrom(from.Addr(), listening)] > 0 {
			t.Errorf("it has sent to %v", sent)
		}
	}
}
