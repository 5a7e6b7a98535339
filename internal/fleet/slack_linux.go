package fleet

import (
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack outlasts a step of a node. Its own timer is not subject to it.
const timerSlack = 5 * time.Millisecond

// slackenTimers lets the kernel end the waits of this thread's children a little late. Go's monitor thread
// sleeps for 20 µs at a time whenever a process is at work, and each of those wake-ups takes the core from it.
func slackenTimers() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // the default works too
}
