package daemon

import (
	"encoding/binary"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Each function here takes the peer's family.

// askForHops makes each datagram come with the hops that it had left.
func askForHops(fd int, ipv4 bool) error {
	if ipv4 {
		return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_RECVTTL, 1)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVHOPLIMIT, 1)
}

// hopsIn reads those from a datagram's control messages.
func hopsIn(control []byte) uint32 {
	messages, _ := unix.ParseSocketControlMessage(control) // the kernel wrote them
	for _, m := range messages {
		if h := m.Header; h.Level == unix.IPPROTO_IP && h.Type == unix.IP_TTL || h.Level == unix.IPPROTO_IPV6 && h.Type == unix.IPV6_HOPLIMIT {
			return binary.NativeEndian.Uint32(m.Data)
		}
	}
	return math.MaxUint8
}

// withHops returns the control message that limits a datagram's hops.
func withHops(hops uint32, ipv4 bool) []byte {
	control := make([]byte, unix.CmsgSpace(4))
	h := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	if h.Level, h.Type = unix.IPPROTO_IPV6, unix.IPV6_HOPLIMIT; ipv4 {
		h.Level, h.Type = unix.IPPROTO_IP, unix.IP_TTL
	}
	h.SetLen(unix.CmsgLen(4))
	binary.NativeEndian.PutUint32(control[unix.CmsgLen(0):], hops)
	return control
}
