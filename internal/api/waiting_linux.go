package api

import (
	"errors"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// wideOpen reports whether nothing has come to say that the peer has closed either half.
func wideOpen(fd int) bool {
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return err == nil && ready == 0
}

// acknowledged reports whether the peer's system has all that was sent.
func acknowledged(fd int) bool {
	unacknowledged, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
	return err == nil && unacknowledged == 0
}

// sinceData is how long ago the kernel got the peer's last byte, whether or not the process was running then.
func sinceData(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

// hadOneSegment reports whether all of the peer's bytes came at once.
func hadOneSegment(fd int) bool {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Data_segs_in == 1
}

// dateArrivals has the kernel date what comes on a listener's connections. Without that, sinceData serves.
func dateArrivals(l net.Listener) {
	if tcp, ok := l.(*net.TCPListener); ok {
		if socket, err := tcp.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
		}
	}
}

// peekDate waits as a read would, and notes the date of the bytes that one would give. That read then has any error.
func (c *meteredConn) peekDate(room []byte) {
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok {
		return
	}
	socket, _ := tcp.SyscallConn() // it fails only for a nil connection
	_ = socket.Read(func(fd uintptr) (done bool) {
		var control struct {
			unix.Cmsghdr
			date unix.Timeval
		}
		n, _, _, _, err := unix.Recvmsg(int(fd), room, unsafe.Slice((*byte)(unsafe.Pointer(&control)), unsafe.Sizeof(control)), unix.MSG_PEEK)
		if err == nil && n > 0 {
			c.dated.Store(control.date.Nano()) // 0 if there is none
		}
		return !errors.Is(err, unix.EAGAIN)
	})
}
