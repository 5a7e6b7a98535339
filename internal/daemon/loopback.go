package daemon

import (
	"cmp"
	"crypto/rand"
	"net/netip"
	"slices"

	"tidepool.example/tidepool/internal/envelope"
)

const (
	// mostLoops covers two families on several lines.
	mostLoops = 8
	// tokenHops lead to a gateway and back. An echo starts afresh, with 64 or more.
	tokenHops = 16
)

// loop is an address that is not the socket's, and from which its own datagram has come back. That may be a gateway's
// forward to this node, or an echo. A token that is sent there with few hops returns with as few only by a forward.
type loop struct {
	addr     netip.AddrPort
	token    string
	forwards bool
}

// mayBeEcho reports whether a node whose own datagram has come from an address must not take that for its own yet. It then sends the token.
func (w *wire) mayBeEcho(a envelope.Arrival, from netip.AddrPort) bool {
	if from == a.To || from.Port() != a.To.Port() {
		return false
	}
	i := slices.IndexFunc(w.loops, func(l loop) bool { return l.addr == from })
	if i < 0 {
		i, w.loops = 0, append([]loop{{addr: from, token: rand.Text()}}, w.loops[:min(len(w.loops), mostLoops-1)]...)
	}
	l := w.loops[i]
	if !l.forwards {
		if err := w.socket.sendToken(l); err != nil {
			w.fail(l.addr, err)
		}
	}
	return !l.forwards
}

func (s *socket) sendToken(l loop) error {
	var sendErr error
	err := s.raw.Control(func(fd uintptr) {
		ipv4 := l.addr.Addr().Is4()
		sendErr = cmp.Or(askForHops(int(fd), ipv4), s.out.send(fd, []byte(l.token), withHops(tokenHops, ipv4), l.addr, s.ipv4()))
	})
	return cmp.Or(err, sendErr)
}

// takeToken reports whether the datagram that was last read is a token, and notes what it proves.
func (w *wire) takeToken(datagram []byte) bool {
	i := slices.IndexFunc(w.loops, func(l loop) bool { return l.token == string(datagram) })
	if i >= 0 {
		w.loops[i].forwards = hopsIn(w.socket.lastControl) <= tokenHops
	}
	return i >= 0
}
