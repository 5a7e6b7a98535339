package daemon

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sinceBoot reads the monotonic clock that also counts time spent suspended.
// Go's own does not, and a node that slept would serve an expired answer as fresh.
func sinceBoot() time.Duration {
	var ts unix.Timespec
	// It is a raw call for the reason given in message_linux.go.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic(errno) // every kernel that Go runs on has this clock
	}
	return time.Duration(ts.Nano())
}

// timeServiceRuns reports whether the kernel has a time service's word that its clock is right. Setting the clock by hand ends that.
func timeServiceRuns() bool {
	var clock unix.Timex
	state, err := unix.Adjtimex(&clock)
	return err == nil && isSteered(state, &clock)
}

// isSteered reads the kernel's answer. BusyBox's service states no error, so the kernel calls the clock unsynchronised within a second of each poll.
// What lasts is the correction that it has handed in, which the kernel works off over many polls, and drops when the clock is set.
func isSteered(state int, clock *unix.Timex) bool {
	return state != unix.TIME_ERROR || clock.Status&unix.STA_PLL != 0 && clock.Offset != 0
}
