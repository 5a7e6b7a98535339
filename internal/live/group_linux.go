package live

import (
	"os"
	"syscall"
)

// ownGroup lets a whole pipeline be ended at once, and ends its head if the node is killed.
func ownGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func killGroup(leader *os.Process) {
	_ = syscall.Kill(-leader.Pid, syscall.SIGKILL) // it may be empty by now
}
