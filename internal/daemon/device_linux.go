package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// deviceCheck is how often an idle listener looks whether its interface is still the one of that name.
const deviceCheck = 2 * time.Second

// deviceListener is confined to one interface. Binding to that interface's address would not do: Linux accepts packets
// for a local address on any interface. A socket is bound to the interface's number, so one that is made anew needs a new socket.
type deviceListener struct {
	device string
	addr   net.Addr
	log    *slog.Logger

	mu              sync.Mutex // Accept alone replaces the socket, so it reads that without the lock
	socket          *net.TCPListener
	missing, closed bool
}

func listenOnDevice(address, device string, log *slog.Logger) (net.Listener, error) {
	socket, err := bindToDevice(address, device)
	if err != nil {
		return nil, err
	}
	return &deviceListener{device: device, addr: socket.Addr(), log: log, socket: socket}, nil
}

func bindToDevice(address, device string) (*net.TCPListener, error) {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		var bindErr error
		err := c.Control(func(fd uintptr) { bindErr = unix.BindToDevice(int(fd), device) })
		if err = errors.Join(err, bindErr); err != nil {
			return fmt.Errorf("binding to interface %s: %w", device, err)
		}
		return nil
	}}
	l, err := listenTCP(config, address)
	socket, _ := l.(*net.TCPListener)
	return socket, err
}

func (l *deviceListener) Addr() net.Addr { return l.addr }

func (l *deviceListener) Accept() (net.Conn, error) {
	for {
		if err := l.socket.SetDeadline(time.Now().Add(deviceCheck)); err != nil {
			return nil, err
		}
		if conn, err := l.socket.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, err
		}
		l.follow()
	}
}

func (l *deviceListener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	return l.socket.Close()
}

func (l *deviceListener) follow() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || deviceOf(l.socket) == l.device {
		return
	}
	socket, err := bindToDevice(l.addr.String(), l.device)
	if err == nil {
		l.socket.Close()
		l.socket = socket
		l.log.Info("the read-only HTTP port is back", "device", l.device)
	} else if !l.missing {
		l.log.Warn("the read-only HTTP port is waiting for its interface", "err", err)
	}
	l.missing = err != nil
}

// deviceOf is empty if the socket's interface is gone.
func deviceOf(socket *net.TCPListener) (name string) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { name, _ = unix.GetsockoptString(int(fd), unix.SOL_SOCKET, unix.SO_BINDTODEVICE) })
	}
	return name
}
