//go:build !linux

package daemon

import (
	"net/netip"
	"syscall"
	"time"
)

// message makes the calls that move one datagram. Neither waits.
type message struct{}

func (*message) receive(fd uintptr, data, control []byte, flags int) (n, controlBytes int, from netip.AddrPort, err error) {
	n, controlBytes, _, name, err := syscall.Recvmsg(int(fd), data, control, flags)
	switch name := name.(type) {
	case *syscall.SockaddrInet4:
		from = netip.AddrPortFrom(netip.AddrFrom4(name.Addr), uint16(name.Port))
	case *syscall.SockaddrInet6:
		from = netip.AddrPortFrom(netip.AddrFrom16(name.Addr), uint16(name.Port))
	}
	return n, controlBytes, from, err
}

// send takes the socket's own family.
func (*message) send(fd uintptr, data, control []byte, to netip.AddrPort, ipv4 bool) error {
	if ipv4 {
		return syscall.Sendmsg(int(fd), data, control, &syscall.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}, 0)
	}
	return syscall.Sendmsg(int(fd), data, control, &syscall.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}, 0)
}

// datesArrivals is set where waited tells the truth.
const datesArrivals = false

func waited(uintptr) time.Duration { return 0 }
