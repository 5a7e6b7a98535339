package api

import (
	"bytes"
	"net"
	"net/http"
	"syscall"
	"time"
)

const (
	// replyStart begins every reply, so it can be sent before the outcome is known.
	replyStart = "HTTP/1."
	// proofTimeout outlasts three resends on a LAN.
	proofTimeout = 2 * time.Second
)

// clientWaits reports whether a request's client can still get the reply. One that has hung up may since have had a later write confirmed.
func clientWaits(r *http.Request) bool {
	place, gated := r.Context().Value(placeKey{}).(place)
	return !gated || place.conn.(*meteredConn).peerReads() // a caller within the program waits until the handler returns
}

// probe is the first byte of a reply.
type probe struct {
	sent     time.Time
	loopback bool
}

// peerReads asks the peer's system, which acknowledges bytes only for a connection that is open, and resets any other.
// The end of its stream says nothing: it may have closed only its sending half, or its close may still be on the way.
func (c *meteredConn) peerReads() bool {
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok {
		return false
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return false
	}
	p := probe{loopback: tcp.RemoteAddr().(*net.TCPAddr).IP.IsLoopback()}
	if p.loopback && holds(raw, wideOpen) {
		return true // a close would have arrived at once
	}
	if !c.sendAhead() {
		return false
	}
	for p.sent = time.Now(); !holds(raw, p.answered); time.Sleep(time.Millisecond) {
		if time.Since(p.sent) > proofTimeout {
			return false
		}
	}
	return c.sendAhead() // which fails after a reset
}

// sendAhead sends one more byte of the next reply.
func (c *meteredConn) sendAhead() bool {
	n, err := c.Conn.Write([]byte{replyStart[c.ahead]})
	c.ahead += n
	return err == nil
}

// send leaves out what was sent ahead.
func (c *meteredConn) send(p []byte) (int, error) {
	rest := bytes.TrimPrefix(p, []byte(replyStart[:c.ahead]))
	c.ahead = 0
	n, err := c.Conn.Write(rest)
	return len(p) - len(rest) + n, err
}

func holds(socket syscall.RawConn, test func(fd int) bool) (yes bool) {
	_ = socket.Control(func(fd uintptr) { yes = test(int(fd)) }) // it fails only if the socket is closed
	return yes
}
