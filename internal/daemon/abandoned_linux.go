package daemon

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// peerClosed asks the kernel, since a request's context learns it only after the body has been read.
func peerClosed(conn net.Conn) (closed bool) {
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only once the request is over
			asked := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
			ready, _ := unix.Poll(asked, 0)
			closed = ready > 0
		})
	}
	return closed
}
