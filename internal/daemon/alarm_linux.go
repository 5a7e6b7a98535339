package daemon

import (
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm ends a connection's read by a timer of the kernel's, which costs one wake-up. A deadline of Go's
// also wakes the runtime's monitor thread twice, and the poller twice, since that rounds its wait down.
// Its calls are raw for the reason given in message_linux.go.
type alarm struct {
	conn  *net.UDPConn
	timer *os.File
	raw   syscall.RawConn // the timer's
}

func newAlarm(conn *net.UDPConn) (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{conn: conn, timer: os.NewFile(uintptr(fd), "alarm")}
	a.raw, _ = a.timer.SyscallConn()       // it fails only for a nil file
	go func() { _ = a.raw.Read(a.ring) }() // it ends with close
	return a, nil
}

// ring ends the read if the time has come. A set that overtakes it costs the loop an idle step.
func (a *alarm) ring(fd uintptr) (done bool) {
	var expiries uint64
	if _, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expiries)), unsafe.Sizeof(expiries)); errno == 0 {
		_ = a.conn.SetReadDeadline(time.Unix(1, 0)) // fails only once closed, which ends the read too
	}
	return false
}

// set replaces the last time. Its calls fail only once closed.
func (a *alarm) set(wait time.Duration) {
	_ = a.conn.SetReadDeadline(time.Time{}) // first, or it could undo the ring
	_ = a.raw.Control(func(fd uintptr) {
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(wait, 1)))} // 0 would disarm it
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	})
}

func (a *alarm) close() { a.timer.Close() }
