package daemon

import (
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/protocol"
)

// maxSources covers a node's links and the partners of a pass several times over. Past it, the peer heard longest ago is forgotten.
const maxSources = 64

// sources remembers which of this router's addresses each recent peer sent to, so that it hears back from that one
// (RFC 1122, 3.3.4.2). On a wildcard socket the kernel would pick the outgoing interface's, which the
// peer's firewall or NAT takes for a stranger's.
type sources struct {
	epoch   time.Duration
	entries []source
}

type source struct {
	sighting
	local netip.Addr
	skip  bool // the last datagram to a silent peer left the choice to the kernel
}

// note records an authentic datagram from a peer to the address local.
func (s *sources) note(peer sighting, local netip.Addr) {
	oldest := 0
	for i := range s.entries {
		if s.entries[i].from == peer.from {
			s.entries[i] = source{sighting: peer, local: local}
			return
		}
		if s.entries[i].at < s.entries[oldest].at {
			oldest = i
		}
	}
	if len(s.entries) < maxSources {
		s.entries = append(s.entries, source{sighting: peer, local: local})
	} else {
		s.entries[oldest] = source{sighting: peer, local: local}
	}
}

// toward returns the address to send to a peer from, or the zero one to let the kernel choose.
// A link is heard every eighth of an epoch. A peer that is silent for longer may have lost a datagram, or its
// route to that address, so the two choices take turns.
func (s *sources) toward(peer netip.AddrPort, now protocol.Instant) netip.Addr {
	for i := range s.entries {
		e := &s.entries[i]
		if e.from != peer || now-e.at > s.epoch/2 {
			continue
		}
		if e.skip = now-e.at > s.epoch/8+s.epoch/64 && !e.skip; !e.skip {
			return e.local
		}
	}
	return netip.Addr{}
}
