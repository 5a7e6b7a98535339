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
	a.raw, _ = a.timer.SyscallConn() // it fails only for a nil file
	// The timer is never read: the poller reports each expiry, and setting it clears the last. This ends with close.
	go func() { _ = a.raw.Read(a.ring) }()
	return a, nil
}

// ring may come once too often, which costs the loop an idle step.
func (a *alarm) ring(uintptr) (done bool) {
	_ = a.conn.SetReadDeadline(time.Unix(1, 0)) // fails only once closed, which ends the read too
	return false
}

// set replaces the last time. Its calls fail only once closed.
func (a *alarm) set(wait time.Duration) {
	_ = a.conn.SetReadDeadline(time.Time{}) // first, or it could undo the ring
	_ = a.raw.Control(func(fd uintptr) {
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(wait, 1)))} // 0 would disarm it
		// It is a raw call for the reason given in message_linux.go.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	})
}

func (a *alarm) close() { a.timer.Close() }
