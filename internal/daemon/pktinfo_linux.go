package daemon

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// Each function here takes the socket's own family. An IPv6 socket names IPv4 addresses in their mapped form.

// askForDestinations makes each datagram come with the address that it was sent to.
func askForDestinations(fd int, ipv4 bool) error {
	if ipv4 {
		return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

// destinationIn reads that address from a datagram's control message. It is zero if there is none.
func destinationIn(control []byte, ipv4 bool) netip.Addr {
	if len(control) < unix.SizeofCmsghdr {
		return netip.Addr{}
	}
	switch _, info, _, _ := unix.ParseOneSocketControlMessage(control); {
	case ipv4 && len(info) == unix.SizeofInet4Pktinfo:
		return netip.AddrFrom4([4]byte(info[4:])) // ipi_spec_dst
	case !ipv4 && len(info) == unix.SizeofInet6Pktinfo:
		return netip.AddrFrom16([16]byte(info)).Unmap() // ipi6_addr
	}
	return netip.Addr{}
}

// sentFrom returns the control message that sets a datagram's source. Routing still picks the interface.
func sentFrom(source netip.Addr, ipv4 bool) []byte {
	if ipv4 {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
}
