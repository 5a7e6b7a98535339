package api

import (
	"time"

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
