package api

import "golang.org/x/sys/unix"

// wideOpen reports whether nothing has come to say that the peer has closed either half.
func wideOpen(fd int) bool {
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return err == nil && ready == 0
}

// answered reports whether the peer has acknowledged all that was sent, or has reset the connection.
func (probe) answered(fd int) bool {
	reset, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd)}}, 0)
	unacknowledged, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
	return reset > 0 || err == nil && unacknowledged == 0
}
