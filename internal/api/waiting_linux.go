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

// segments counts those that have brought the peer's bytes.
func segments(fd int) uint32 {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return info.Data_segs_in
}

// dateOpening begins the backlog of a new connection, which may have waited in the kernel's queue. Its time since the last send is its age.
func (c *meteredConn) dateOpening() {
	now := time.Now()
	_ = c.peer().socket.Control(func(fd uintptr) { // it fails only if the socket is closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			c.backlog.since = now.Add(-time.Duration(info.Last_data_sent)*time.Millisecond - clockTick)
		}
	})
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
		empty := backlog{since: time.Now(), before: segments(int(fd))}
		n, _, _, _, err := unix.Recvmsg(int(fd), room, unsafe.Slice((*byte)(unsafe.Pointer(&control)), unsafe.Sizeof(control)), unix.MSG_PEEK)
		if err == nil && n > 0 {
			c.dated.Store(control.date.Nano())                      // 0 if there is none
			unread, _ := unix.IoctlGetUint32(int(fd), unix.SIOCINQ) // it fails only for a listener
			c.backlog.remains = n == len(room) && int(unread) > n
		}
		if done = !errors.Is(err, unix.EAGAIN); !done {
			c.backlog = empty
		}
		return done
	})
}
