package api

import (
	"bytes"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// replyStart begins every reply, so it can be sent before the outcome is known.
	replyStart = "HTTP/1."
	// proofTimeout outlasts three resends on a LAN.
	proofTimeout = 2 * time.Second
	// A relay acknowledges bytes by itself. It takes three to bring back the news that its client has gone, and two for each further relay.
	relayKnocks, knockSpacing = 5, 40 * time.Millisecond
	// clockTick is the coarsest step of a kernel's clock for connections, and arrivalSlack the most by which that misdates one write against another.
	clockTick    = 10 * time.Millisecond
	arrivalSlack = 2 * clockTick
	// timestampSlack is the same where the kernel has dated the bytes themselves.
	timestampSlack = time.Millisecond
)

// peer is the far end of a request's connection. A nil one is a caller within the program.
type peer struct {
	*meteredConn
	socket   syscall.RawConn
	loopback bool
}

func peerOf(r *http.Request) *peer {
	place, gated := r.Context().Value(placeKey{}).(place)
	if !gated {
		return nil
	}
	return place.conn.peer()
}

func (c *meteredConn) peer() *peer {
	tcp := c.Conn.(*net.TCPConn)
	socket, _ := tcp.SyscallConn() // it fails only for a nil connection
	return &peer{c, socket, tcp.RemoteAddr().(*net.TCPAddr).IP.IsLoopback()}
}

// silence is a time for which this machine has surely had all that the peer has sent.
func (p *peer) silence() (least time.Duration) {
	if p != nil {
		_ = p.socket.Control(func(fd uintptr) { least = max(0, sinceData(int(fd))-clockTick) }) // it fails only if the socket is closed
	}
	return least
}

// arrival is when the kernel got the bytes that were read last, if it has dated them. That is by the wall clock,
// so once that has been set, it only places them within what silence allows.
func (p *peer) arrival() (at time.Time, known bool) {
	if p == nil || p.dated.Load() == 0 {
		return at, false
	}
	dated := time.Unix(0, p.dated.Load())
	if clocksKeptStep() {
		return started.Add(dated.Sub(started)), true
	}
	least := p.silence()
	now := time.Now()
	age := max(least, now.Sub(dated))
	return now.Add(-min(age, p.silence()+arrivalSlack)), true
}

// started puts all dates on the monotonic clock by one reading, which keeps their order to the microsecond.
var started = time.Now()

// clocksKeptStep reports whether the wall clock has gone on as the monotonic one has since started.
func clocksKeptStep() bool {
	for range 2 { // a stall may come between the two clocks of one reading
		if now := time.Now(); (now.Round(0).Sub(started) - now.Sub(started)).Abs() < timestampSlack/2 {
			return true
		}
	}
	return false
}

// provesPresence reports whether the peer can get a reply at this moment. Its close may still be on the way, except over loopback.
func (p *peer) provesPresence(wait pause) bool { return (p.loopback || p.knock()) && !p.hasLeft(wait) }

// hasLeft reports whether the peer has closed more than its sending half. It is for two calls a request.
func (p *peer) hasLeft(wait pause) bool {
	if p == nil || p.holds(wideOpen) {
		return false
	}
	for p.knock() {
		if p.ahead >= relayKnocks {
			return false
		}
		wait(p.open, knockSpacing)
	}
	return true
}

// knock sends one more byte of the next reply. The peer's system acknowledges that only for a connection that is open, and resets any other.
func (p *peer) knock() bool {
	n, err := p.Conn.Write([]byte{replyStart[p.ahead]})
	if p.ahead += n; err != nil {
		return false
	}
	for sent := time.Now(); p.holds(connected); time.Sleep(time.Millisecond) {
		if p.holds(acknowledged) {
			return p.holds(connected)
		}
		if time.Since(sent) > proofTimeout {
			break
		}
	}
	return false
}

func connected(fd int) bool {
	_, err := unix.Getpeername(fd)
	return err == nil
}

func readableAndWritable(fd int) bool {
	const both = unix.POLLIN | unix.POLLOUT
	polled := []unix.PollFd{{Fd: int32(fd), Events: both}}
	_, err := unix.Poll(polled, 0)
	return err == nil && polled[0].Revents&both == both
}

func (p *peer) holds(test func(fd int) bool) (yes bool) {
	_ = p.socket.Control(func(fd uintptr) { yes = test(int(fd)) }) // it fails only if the socket is closed
	return yes
}

// send leaves out what was sent ahead.
func (c *meteredConn) send(p []byte) (int, error) {
	rest := bytes.TrimPrefix(p, []byte(replyStart[:c.ahead]))
	c.ahead = 0
	n, err := c.Conn.Write(rest)
	return len(p) - len(rest) + n, err
}
