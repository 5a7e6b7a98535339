package faultydisk

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel stops the program at each of these calls, and asks the test; see seccomp_unotify(2).
var watched = map[int32]struct {
	name   string
	byPath bool // the second argument is a path; else the first is a descriptor
}{
	unix.SYS_OPENAT:   {"open", true},
	unix.SYS_READ:     {"read", false},
	unix.SYS_WRITE:    {"write", false},
	unix.SYS_FSYNC:    {"sync", false},
	unix.SYS_LINKAT:   {"link", true},
	unix.SYS_RENAMEAT: {"rename", true},
	unix.SYS_UNLINKAT: {"unlink", true},
}

// asWrapper marks a copy of the test's own program whose job is to put itself under watch and become another.
const asWrapper = "faultydisk-wrapper"

func init() {
	if os.Args[0] == asWrapper {
		runtime.LockOSThread()
		log.Fatal(becomeWatched(3, os.Args[1:]))
	}
}

func becomeWatched(socket int, argv []string) error {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for number := range watched {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(number), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	rights := unix.UnixRights(0) // made now, since the runtime must make no watched call before the test listens
	listener, _, errno := unix.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		return fmt.Errorf("seccomp: %w", errno)
	}
	*(*int32)(unsafe.Pointer(&rights[unix.CmsgLen(0)])) = int32(listener)
	if err := unix.Sendmsg(socket, nil, rights, nil, 0); err != nil {
		return err
	}
	return syscall.Exec(argv[0], argv, os.Environ())
}

// Start starts a command on the disk. It is killed when the test ends.
func (d *Disk) Start(t testing.TB, cmd *exec.Cmd) {
	t.Helper()
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	defer unix.Close(sockets[0])
	theirs := os.NewFile(uintptr(sockets[1]), "socket")
	cmd.Path, cmd.Args, cmd.ExtraFiles = "/proc/self/exe", append([]string{asWrapper}, cmd.Args...), []*os.File{theirs}
	must(t, errors.Join(cmd.Start(), theirs.Close()))
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() }) // it may have ended

	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(sockets[0], nil, control, unix.MSG_CMSG_CLOEXEC)
	must(t, err)
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if len(messages) != 1 {
		t.Fatalf("the process could not be put under watch: %v", err)
	}
	listeners, err := unix.ParseUnixRights(&messages[0])
	must(t, err)
	go d.supervise(listeners[0], cmd.Process)
}

// question and verdict are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	question struct {
		id        uint64
		thread, _ uint32
		number, _ int32
		_         uint64
		args      [6]uint64
	}
	verdict struct {
		id    uint64
		_     int64
		errno int32
		flags uint32
	}
)

// supervise answers the kernel until the process has ended.
func (d *Disk) supervise(listener int, process *os.Process) {
	defer unix.Close(listener)
	// From Linux 6.6 on, this keeps a question and its answer on one core. A start asks hundreds, and a virtual machine is slow to wake another.
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err != nil {
			continue // interrupted
		}
		if ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var q question
		if ready[0].Revents&unix.POLLIN == 0 || ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&q)) != 0 {
			continue // a signal took the question back
		}
		v := verdict{id: q.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		if q.number == unix.SYS_FSYNC {
			v.flags = 0 // it succeeds without the machine's disk, since what lasts is the Disk's to say
		}
		if file, err := filepath.Rel(d.Dir, q.path()); err == nil && filepath.IsLocal(file) {
			switch d.fateOf(Call{watched[q.number].name, file}) {
			case Works:
			case Fails:
				v = verdict{id: q.id, errno: -int32(unix.EIO)}
			case FailsLate:
				q.perform()
				v = verdict{id: q.id, errno: -int32(unix.EIO)}
			case Full:
				v = verdict{id: q.id, errno: -int32(unix.ENOSPC)}
			case Hangs:
				continue
			case Kills:
				_ = process.Kill() // it may have ended
				continue
			}
		}
		_ = ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&v)) // likewise
	}
}

// path is what a call is about, or empty if the process has ended.
func (q question) path() string {
	if !watched[q.number].byPath {
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", q.thread, q.args[0]))
		return path
	}
	return q.text(1)
}

func (q question) text(arg int) string {
	text, _, _ := bytes.Cut(q.memory(arg, unix.PathMax), []byte{0})
	return string(text)
}

// memory reads where an argument points.
func (q question) memory(arg int, length uint64) []byte {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", q.thread))
	if err != nil {
		return nil
	}
	defer memory.Close()
	content := make([]byte, length)
	_, _ = memory.ReadAt(content, int64(q.args[arg])) // short at the end of a mapping
	return content
}

// perform does a call's work in the process's stead. Whether that succeeds is of no account, since the process is told that it failed.
func (q question) perform() {
	switch q.number {
	case unix.SYS_RENAMEAT:
		_ = os.Rename(q.text(1), q.text(3))
	case unix.SYS_LINKAT:
		_ = os.Link(q.text(1), q.text(3))
	case unix.SYS_UNLINKAT:
		_ = os.Remove(q.text(1))
	case unix.SYS_WRITE:
		if file, err := os.OpenFile(q.path(), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			_, _ = file.Write(q.memory(1, q.args[2]/2))
			_ = file.Close()
		}
	}
}

func ioctl(fd int, request uintptr, arg unsafe.Pointer) syscall.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(arg)); errno != unix.EINTR {
			return errno
		}
	}
}
