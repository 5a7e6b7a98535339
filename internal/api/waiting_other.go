//go:build !linux

package api

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Darwin's SO_NWRITE and FreeBSD's FIONWRITE count the bytes that are not acknowledged. A reset leaves none.
	soNWrite, fioNWrite = 0x1024, 0x40046677
	// loopbackTrip is ample for a reset within one machine.
	loopbackTrip = 50 * time.Millisecond
)

func wideOpen(int) bool { return false }

// answered reports whether the peer has acknowledged all that was sent, or has reset the connection.
// A system that cannot tell takes writes only over loopback.
func (p probe) answered(fd int) bool {
	switch runtime.GOOS {
	case "darwin":
		unacknowledged, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, soNWrite)
		return err == nil && unacknowledged == 0
	case "freebsd":
		unacknowledged, err := unix.IoctlGetInt(fd, fioNWrite)
		return err == nil && unacknowledged == 0
	}
	return p.loopback && time.Since(p.sent) > loopbackTrip
}
