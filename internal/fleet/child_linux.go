package fleet

import "syscall"

// childAttributes ties a node's life to its parent's. The node gets its own
// process group, so that Ctrl-C reaches only the parent, which then cleans up.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// holdForks lets no child start. One would keep a socket that is closed meanwhile bound until it execs.
func holdForks() (release func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}
