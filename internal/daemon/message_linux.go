package daemon

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never wait, so they are made without telling Go's scheduler. Telling it wakes its monitor thread,
// which then polls for a while, and that cost more than all of the protocol; see journal/shell-cost.md.

// message is the scratch space of one call.
type message struct {
	header unix.Msghdr
	data   unix.Iovec
	// name has room for either family. The port is at the same place in both.
	name unix.RawSockaddrInet6
}

func (m *message) name4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&m.name))
}

func (m *message) port() []byte { return (*[2]byte)(unsafe.Pointer(&m.name.Port))[:] }

func (m *message) call(trap, fd uintptr, data, control []byte, flags uintptr) (int, error) {
	m.data.Base = unsafe.SliceData(data)
	m.data.SetLen(len(data))
	m.header = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&m.name)), Namelen: unix.SizeofSockaddrInet6, Iov: &m.data, Iovlen: 1, Control: unsafe.SliceData(control),
	}
	m.header.SetControllen(len(control))
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&m.header)), flags)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (m *message) receive(fd uintptr, data, control []byte, flags int) (n, controlBytes int, from netip.AddrPort, err error) {
	n, err = m.call(unix.SYS_RECVMSG, fd, data, control, uintptr(flags))
	addr := netip.AddrFrom16(m.name.Addr)
	if m.name.Family == unix.AF_INET {
		addr = netip.AddrFrom4(m.name4().Addr)
	}
	return n, int(m.header.Controllen), netip.AddrPortFrom(addr, binary.BigEndian.Uint16(m.port())), err
}

// send takes the socket's own family.
func (m *message) send(fd uintptr, data, control []byte, to netip.AddrPort, ipv4 bool) error {
	m.name = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Addr().As16()}
	if ipv4 {
		*m.name4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	}
	binary.BigEndian.PutUint16(m.port(), to.Port())
	_, err := m.call(unix.SYS_SENDMSG, fd, data, control, 0)
	return err
}

// datesArrivals is set where waited tells the truth.
const datesArrivals = true

// waited is how long ago the datagram came that was last read or peeked at. The first call has the kernel begin to date them.
// That is by the wall clock, so setting it between a datagram's arrival and its reading can feign or hide one short stop.
func waited(fd uintptr) time.Duration {
	var came unix.Timeval
	if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCGSTAMP, uintptr(unsafe.Pointer(&came))); errno != 0 {
		return 0 // none has come yet
	}
	return time.Since(time.Unix(came.Unix()))
}
