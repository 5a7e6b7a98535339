package agenda

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// star is a hub, at port 0, and routers that reach only it. Nothing is lost.
type star struct {
	agendas []Agenda[struct{}]
	envs    []env.Env
	served  Served[struct{}]
}

type spoke struct {
	*star
	port uint16
}

func spokeAt(port uint16) wire.Address {
	return wire.AddressOf(netip.AddrPortFrom(netip.IPv6Loopback(), port+1))
}

func (s spoke) Send(to netip.AddrPort, _ wire.NodeID, payload []byte) {
	if m, asks := wire.Decode(payload).(*wire.Findings); asks {
		s.agendas[0].OnFindings(&s.envs[0], spokeAt(s.port), m, s.served)
	} else if wire.Kind(payload[0]) == wire.KindFragment {
		s.agendas[to.Port()-1].findings = s.agendas[0].findings
	}
}

func TestEveryRouterBehindAHubGetsLongFindingsInEveryPass(t *testing.T) {
	for routers, size := range map[uint16]int{240: 24_000, 2000: 16_000} {
		s, ask := &star{agendas: make([]Agenda[struct{}], routers), envs: make([]env.Env, routers)}, newChain(0).sign(t, "count", time.Hour)
		for i := range routers {
			s.envs[i] = env.New(wire.NodeID(i+1), epoch, spoke{s, i}, 0)
			s.agendas[i].add(&s.envs[i], newRun[struct{}](&s.envs[i], ask, 0))
		}
		hub := &s.agendas[0]
		hub.Spread(&s.envs[0], func(yield func(wire.Peer, bool) bool) {
			for i := uint16(1); i < routers && yield(wire.Peer{ID: wire.NodeID(i + 1), Addr: spokeAt(i)}, true); {
				i++
			}
		})
		for pass := range 4 {
			s.served.Side++
			hub.findings = &wire.Findings{Side: s.served.Side, Candidate: strings.Repeat("x", size)}
			// A result comes about E/8 into its half of an epoch.
			for now := time.Duration(pass)*epoch/2 + epoch/8; now < time.Duration(pass+1)*epoch/2; now += epoch / 600 {
				s.envs[0].Now = now
				for i := uint16(1); i < routers; i++ {
					s.envs[i].Now = now
					s.agendas[i].Fetch(&s.envs[i], s.served, spokeAt(0), func() wire.Address { return spokeAt(0) })
				}
			}
			lacking := 0
			for i := range s.agendas {
				if !s.agendas[i].has(s.served.Side) {
					lacking++
				}
			}
			if lacking > 0 {
				t.Errorf("in pass %d, %d of %d routers lack %d bytes", pass, lacking, routers, size)
			}
		}
	}
}
