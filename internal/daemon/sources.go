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
	// keepFor ends the use of an address that the peer can no longer reach. A link is heard every eighth of an epoch.
	keepFor time.Duration
	entries []source
}

type source struct {
	sighting
	local netip.Addr
}

// note records an authentic datagram from a peer to the address local.
func (s *sources) note(peer sighting, local netip.Addr) {
	oldest := 0
	for i := range s.entries {
		if s.entries[i].from == peer.from {
			s.entries[i] = source{peer, local}
			return
		}
		if s.entries[i].at < s.entries[oldest].at {
			oldest = i
		}
	}
	if len(s.entries) < maxSources {
		s.entries = append(s.entries, source{peer, local})
	} else {
		s.entries[oldest] = source{peer, local}
	}
}

// toward returns the address to send to a peer from, or the zero one to let the kernel choose.
func (s *sources) toward(peer netip.AddrPort, now protocol.Instant) netip.Addr {
	for i := range s.entries {
		if e := &s.entries[i]; e.from == peer && e.after(now-s.keepFor) {
			return e.local
		}
	}
	return netip.Addr{}
}
