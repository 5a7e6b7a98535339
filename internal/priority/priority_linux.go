package priority

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Take gives a niceness to this program and to those that it starts from now on, if the user may allow that.
func Take(n Niceness) error {
	threads, err := os.ReadDir("/proc/self/task") // later ones inherit it
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if failure := unix.Setpriority(unix.PRIO_PROCESS, id, int(n)); !errors.Is(failure, os.ErrPermission) && !errors.Is(failure, unix.ESRCH) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
