package fleet

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// foremost is the least niceness. It gives a thread the share of 87 others.
const foremost = -20

// GetAhead puts this program before the nodes that it starts, if the user may allow that.
// As their equal it gets a thousandth of a core that a thousand of them fill, and cannot tell when anything happened.
func GetAhead() error {
	threads, err := os.ReadDir("/proc/self/task") // later ones inherit it
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if failure := unix.Setpriority(unix.PRIO_PROCESS, id, foremost); !errors.Is(failure, os.ErrPermission) && !errors.Is(failure, unix.ESRCH) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// putBehind takes from a node, which leads a process group, what it has inherited of that.
// It comes after the exec, for which this program waits.
func putBehind(pid int) {
	const kernelsZero = 20 // the system call gives 20 minus the niceness
	if priority, err := unix.Getpriority(unix.PRIO_PGRP, pid); err == nil && priority > kernelsZero {
		_ = unix.Setpriority(unix.PRIO_PGRP, pid, 0) // it fails only if the node has ended
	}
}
