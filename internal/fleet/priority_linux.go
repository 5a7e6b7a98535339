package fleet

import (
	"golang.org/x/sys/unix"

	"tidepool.example/tidepool/internal/priority"
)

// putBehind takes from a node, which leads a process group, what it has inherited of GetAhead.
// It comes after the exec, for which this program waits.
func putBehind(pid int) {
	const kernelsZero = 20 // the system call gives 20 minus the niceness
	if given, err := unix.Getpriority(unix.PRIO_PGRP, pid); err == nil && priority.Niceness(kernelsZero-given) == priority.Foremost {
		_ = unix.Setpriority(unix.PRIO_PGRP, pid, 0) // it fails only if the node has ended
	}
}
