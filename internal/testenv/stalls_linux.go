package testenv

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// corePins has a function for each core that keeps its caller there. A virtual machine's host stalls cores one by one.
func corePins() (pins []func()) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return []func(){func() {}}
	}
	for core := 0; len(pins) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			pins = append(pins, func() {
				var one unix.CPUSet
				one.Set(core)
				runtime.LockOSThread()
				_ = unix.SchedSetaffinity(0, &one) // unpinned, it only sees fewer stalls
			})
		}
	}
	return pins
}
