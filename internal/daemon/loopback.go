package daemon

import (
	"crypto/rand"
	"net"
	"net/netip"
	"slices"

	"tidepool.example/tidepool/internal/envelope"
)

// mostLoops covers two families on several lines.
const mostLoops = 8

// loop is an address that is not the socket's, and from which its own datagram has come back. That may be a gateway's
// forward to this node, or an echo. A token that is sent there from another port reaches the node only by a forward.
type loop struct {
	addr     netip.AddrPort
	token    string
	forwards bool
}

// mayBeEcho reports whether the node could take an echo's address for its own, and so begin a mesh. It then sends the token.
func (w *wire) mayBeEcho(a envelope.Arrival, m envelope.Delivery) bool {
	if m.Sender != w.box.ID() || m.From == a.To || m.From.Port() != a.To.Port() {
		return false
	}
	i := slices.IndexFunc(w.loops, func(l loop) bool { return l.addr == m.From })
	if i < 0 {
		i, w.loops = 0, append([]loop{{addr: m.From, token: rand.Text()}}, w.loops[:min(len(w.loops), mostLoops-1)]...)
	}
	l := w.loops[i]
	if !l.forwards {
		if err := l.sendToken(a.To.Addr()); err != nil {
			w.fail(l.addr, err)
		}
	}
	return !l.forwards
}

func (l loop) sendToken(from netip.Addr) error {
	conn, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0)), net.UDPAddrFromAddrPort(l.addr))
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Write([]byte(l.token))
	return err
}

// takeToken reports whether a datagram is a token, and notes what it proves.
func (w *wire) takeToken(datagram []byte) bool {
	i := slices.IndexFunc(w.loops, func(l loop) bool { return l.token == string(datagram) })
	if i >= 0 {
		w.loops[i].forwards = true
	}
	return i >= 0
}
