//go:build !linux

package api

import (
	"errors"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Darwin's SO_NWRITE and FreeBSD's FIONWRITE count the bytes that are not acknowledged.
const soNWrite, fioNWrite = 0x1024, 0x40046677

// wideOpen reports whether nothing has come to say that the peer has closed either half.
func wideOpen(fd int) bool {
	n, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK)
	return n > 0 || errors.Is(err, unix.EAGAIN)
}

// acknowledged reports whether the peer's system has all that was sent. A system that cannot tell takes writes only with a ticket or over loopback.
func acknowledged(fd int) bool {
	switch runtime.GOOS {
	case "darwin":
		unacknowledged, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, soNWrite)
		return err == nil && unacknowledged == 0
	case "freebsd":
		unacknowledged, err := unix.IoctlGetInt(fd, fioNWrite)
		return err == nil && unacknowledged == 0
	}
	return false
}

// sinceData is unknown here, so a write is dated by when the node reads it.
func sinceData(int) time.Duration { return 0 }

// segments need no counting, since no date here depends on them.
func segments(int) uint32 { return 0 }

func (*meteredConn) dateOpening() {}

func dateArrivals(net.Listener) {}

func (*meteredConn) peekDate([]byte) {}
