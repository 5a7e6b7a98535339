package daemon

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// portPatience outlasts the start of a child process, and is all that is lost if another program has taken the port.
const portPatience = time.Second

// closePorts returns once others can take them. A child that the program is starting has a copy of each socket until its exec.
func (d *Daemon) closePorts() {
	for _, l := range []net.Listener{d.http, d.readOnly} {
		if l != nil {
			l.Close()
			awaitFree(syscall.SOCK_STREAM, l.Addr().(*net.TCPAddr).AddrPort())
		}
	}
	if s := d.wire.socket; s != nil {
		s.close()
		awaitFree(syscall.SOCK_DGRAM, s.local)
	}
}

func awaitFree(kind int, addr netip.AddrPort) {
	awaitEnd(func() bool { return taken(kind, addr) })
}

// awaitEnd counts only its own waits against portPatience, since a stall of the machine holds up the child too.
func awaitEnd(lasts func() bool) {
	const step = time.Millisecond
	for waited := time.Duration(0); waited < portPatience && lasts(); waited += step {
		time.Sleep(step)
	}
}

func taken(kind int, addr netip.AddrPort) bool {
	family, name := syscall.AF_INET6, syscall.Sockaddr(&syscall.SockaddrInet6{Port: int(addr.Port()), Addr: addr.Addr().As16()})
	if ip := addr.Addr().Unmap(); ip.Is4() {
		family, name = syscall.AF_INET, &syscall.SockaddrInet4{Port: int(addr.Port()), Addr: ip.As4()}
	}
	syscall.ForkLock.RLock() // or a child could get a copy of this socket too
	defer syscall.ForkLock.RUnlock()
	fd, err := syscall.Socket(family, kind, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(fd)
	if kind == syscall.SOCK_STREAM {
		_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) // as a listener does, whom old connections do not hinder
	}
	return errors.Is(syscall.Bind(fd, name), syscall.EADDRINUSE)
}
